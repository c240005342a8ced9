# One plan for all sessions, and for all literals

- **Topic:** Small transactions' speed

**Problem.** A statement with literals was parsed and planned every time, and so was one that its driver prepares anew for
each execution. In a profile of the order transaction sent as text, the parser had 19% of a session's samples, and the
allocator 22% where it otherwise has 12%. And hundreds of sessions each had a copy of the same prepared plan, cold at each use.

**What we chose.** A node keeps plans by their text and declared types. A short statement with literals is first turned into a
*template*, with parameters in their places. Nothing invalidates a plan: each execution finds its table's definition anyway, and
one that differs replaces the plan. Only a plan that rests on that one definition is kept, so no report is, and no subquery.

**Meaning comes first.** A parameter is not always the same as a literal. `ORDER BY 1` names a column, `-2147483648` is an int
while its digits are a bigint, and a string has no type until its place gives it one. So strings are lifted from only two places,
and whatever goes wrong with a template, the statement is run from its own text instead, and gives its own error. A template
is used from the first execution, not the second, so that the scripts recorded from PostgreSQL test it.

We also sent 104,461 random statements twice, once padded so as to have no template. 31,741 succeeded, and the two replies
never differed in columns, rows, tags or SQLSTATE. (A first batch showed 8 differences. The generator had written `--` in four,
which hid the ROLLBACK after them; the other four each came just after one of those.)

**Measured** on a shared 32-core machine at a load of 50 to 70, old and new side by side, in microseconds of user time. The
figures are rough. The same change reads Bind in place, stops copying a statement's future before it runs, and locks a row that
the overlay lacks with one cursor instead of two; these were not measured apart.

| For each transaction | Before | After |
|---|---|---|
| Orders as text, 10,000/s: the session | 259 | 184 |
| Orders prepared, 10,000/s, two runs | 167, 167 | 148, 158 |
| Orders prepared, 25,000/s, two runs | 99, 102 | 94, 88 |
| The same with uniform keys and `--memory 256MB`, 10,000/s, two runs | 131, 137 | 118, 130 |
| `pgbench -N -M simple`, 3,000/s: the whole primary | 555 | 392 |
| `-M extended` | 636 | 463 |
| `-M prepared` | 404 | 388 |
| `pgbench -S -M simple`, flat out: the whole replica | 49 | 30 |
| `-M prepared` | 29 | 30 |

**What it costs.** A few megabytes that `--memory` does not count. A short report is parsed twice, once as a template. Two
sessions whose search paths give one name different tables replace each other's plan, and so gain nothing.
