# Writes have an evaluator of their own

- **Topic:** SQL

DataFusion is in the binary for reports, and it has expressions. Using them for `UPDATE ... SET` would have saved most of
2,900 lines. We wrote `crates/sql/src/scalar` instead, and reports ended up binding with it too.

## The problem

A write's result is stored and replicated for good, so it must be PostgreSQL's or an error. And the primary must take
40,000 transactions a second, of three statements each, beside a job that rewrites 60M rows.

## The options

The first three rows are from a trial of DataFusion 55 on one core, made before this code was written.

| Option | Cost | Meaning |
|---|---|---|
| DataFusion plans each statement | 320-430 µs for a point UPDATE from text | as below |
| A cached logical plan | 200-310 µs to bind, optimise and make it physical | as below |
| Cached physical expressions, on batches of one row | 0.4 µs for `balance + $1` | integer `+` wraps, `1.05` is a float, `2.5::int` truncates |
| Our own typed tree, a row at a time | about 3 µs for a whole statement | ours to get right |

The first two would spend 24 cores or more on planning 120,000 statements a second. The third is fast enough, so **speed
did not decide; meaning did**. Each difference that the trial found has a switch or a rewrite, but they fail silently, and
nothing lists the rest. Nor do Arrow's types have a padded char, a varchar's length, a literal that takes its type from its
neighbour, or a numeric whose scale depends on its value. Our binder starts from the other end: what it does not know is
`0A000`.

## What we measured

All on a 32-core machine that was busy with other work (load average 48 to 68), against PostgreSQL 15 on the same
machine, one run each. The figures are rough.

**Point statements.** Under `pgbench -M prepared`, 774 of 41,696 samples at 3 kHz fell in `plan` and `scalar`, over 17,410
transactions of five statements: 3 µs a statement, without the allocator, locks and store.

**The nightly job**: 600,000 rows of about 330 bytes, each rewritten with four digests and fifteen concatenations, in one
transaction. Both systems ended with the same checksums.

| Rows a second, in two runs | PostgreSQL 15 | Freshet |
|---|---|---|
| Loading from `generate_series` | 113,000 and 122,000 | 187,000 and 420,000 |
| Key ranges of 12,000 rows, first pass | 81,000 and 97,000 | 167,000 and 200,000 |
| The same, second pass | 71,000 and 80,000 | 151,000 and 199,000 |
| Lists of 2,000 random keys | 41,000 and 49,000 | 39,000 and 33,000 |

A tree of concatenations and digests is written into one reused buffer, and columns that do not change are copied without
being checked or allocated. In the profile, MD5 itself is the largest item on the session's thread (7% of it).

**Random keys are slower than on PostgreSQL**, and the evaluator is not why: the list is sorted once, and the rest is the
same work as for a range. Each row is sought in the store twice, once in the statement's view and once to lock it.
Locking each key directly would save one search, but would let a statement change rows that were committed after it
began, so we did not. Letting the lock reuse the view's search is the thing to try.

## Is it PostgreSQL's meaning?

The scripts in `crates/sql/tests/sql/scripts` hold answers recorded from PostgreSQL. We also sent both systems 80,000
random expressions from a throwaway generator, and compared column names, types, values and SQLSTATEs. 79,533 agreed
outright. Of the rest, we refused 235, and 30 passed our 38 digits; 169 failed only on PostgreSQL (those that we looked
at were syntax that only we accept), 17 failed only here, and 10 failed differently. Six gave different answers. What the
two checks found:

- `-2 ^ 2` was -4, and is 4 in PostgreSQL. The parser binds the minus less tightly, so we now ask for parentheses.
- `1e-50::float8` failed, because a literal is a numeric first and ours has 38 digits. Two other cases in the script had
  been passing for that wrong reason, since they expected the same SQLSTATE.
- We assumed that `x IN (a, b)` is `x = a OR x = b`. PostgreSQL first brings the list to one type, which shows with reals
  and chars. We now do so too.
- NULLIF lost the padding of a char of no fixed length, and now refuses one.

Known differences remain. PostgreSQL folds constants while it plans, so it may raise an error in a branch that we never
reach, or the reverse. It takes `-(-2147483648)` as a bigint, where we overflow. One real printed with a digit fewer,
though it reads back the same. And a statement that moves keys meets its rows in key order, where PostgreSQL uses the
heap's order, so one of the two may report a duplicate when the other does not.
