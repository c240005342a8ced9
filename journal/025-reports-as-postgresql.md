# Making DataFusion answer as PostgreSQL does

- **Topic:** SQL

## The problem

Replicas exist to serve reports, and a report that is fresh but wrong is worse than a late one. DataFusion gives us
joins, spilling sorts and parallel aggregates. Its SQL, though, is not PostgreSQL's: integer `+` and `sum` wrap,
`1.05` is a float, `avg(int)` is a float, `2.5::int` truncates, and `FOR UPDATE` is ignored. Each is a silent wrong answer.

## Options

1. **Use its SQL planner, and patch the plan afterwards.** Rejected on paper, not tried. By then literals have lost their
   types and names have been resolved by other rules. It is also a deny-list: whatever we did not think of gets through.
2. **Bind the query ourselves, and give DataFusion only a logical plan.** Chosen. It is an allow-list by construction, no
   statement can reach a file, and scalar expressions go through the evaluator that writes use.

Arrow's decimals have one scale for a column, and PostgreSQL's numerics one for each value (`1/3.0` has 20 places,
`100000/3.0` has 12). So a numeric is 17 opaque bytes, compared through a 256-bit key and summed by our own aggregate.
`avg` is `sum / count` in our numerics, which gives PostgreSQL's digits for free.

The first version left subqueries to DataFusion. We replaced that before measuring it: its decorrelation takes only some
shapes, and we could not list which of them keep SQL's NULLs. Ours joins in the distinct outer values and pushes them
down, which takes nearly any shape and gave `LATERAL` too. It reads the outer rows twice, except for a plain `EXISTS` or `IN`.

## What comparing with PostgreSQL 15 found

202 written queries first gave 10 disagreements, most of them our own slips. The worst: negating DataFusion's `EXISTS` sets a flag
rather than adding a `NOT`, and we ignored the flag. They are now `report_*.slt`.

With those put right we guessed that little was left, and were wrong. A throwaway generator of random joins, subqueries,
set operations and NULLs got 9 wrong answers and 13 internal errors in 2,403 queries:

| What DataFusion does | What we do |
|---|---|
| Moves a filter that uses no column below an aggregate with no GROUP BY, which then makes a row of nothing | A `LIMIT 1` above each as a fence |
| Mixes up which joins match NULLs when it reorders them | Never use such a join: compare rows encoded as bytes |
| Tries our functions on NULLs of no type, and they panicked | They return an error, which it takes for "maybe" |
| Disagrees with itself on whether a CASE can be NULL | That check is off |

After that, no disagreement in 3,792 queries in one partition, 1,430 over parallel scans, and 2,673 with sorting joins
and batches of three rows. The generator should become a test before DataFusion is next upgraded.

## Memory and stopping

- Operators gather rows by count, so 1 MB rows would have made batches of 4 GB that the pool never sees. A scan that
  meets wide rows now restarts the query with smaller batches. A window that keeps its input is charged for it by an operator of ours.
- A hash join cannot spill. One that does not fit restarts with sorting joins. At first 8 such queries at once failed, since
  their hash tables left the sorts 40 kB. Hash joins now stop at two thirds of the pool and restarts take turns: all 8 finish.
- Aborting a task does not stop a nested-loop join, which never yields. Join conditions now check a flag.

## What it cost

About 4,900 lines. Figures are rough: the machine had 32 cores and a load average of 60 to 140. The budget was 256 MB.

| On 2M rows | Time | Process's anonymous memory, before → peak |
|---|---|---|
| 64 at once: `count`, `sum`, `max(text)` | 8.0 s | 68 → 178 MB |
| 32 at once: 100,000 groups | 14.3 s | 143 → 313 MB |
| 8 at once: `count(DISTINCT)` of 2M texts | 5.5 s | 70 → 262 MB |
| 8 at once: a self-join on those texts | 14.4 s | 79 → 221 MB |

Row-by-row arithmetic is cheap beside the scan: on 6M rows `count(*), sum(amount)` took 0.53 s, and
`sum(price * amount), avg(price)` in numerics 0.71 s. Planning is not always: a sum of 450 terms took 26 s, hence the limit of 100 levels.

Still weak: there are no reverse scans and no joins by key lookup; a sliding float sum costs its frame for each row, and
neither it nor a nested-loop join that finds nothing gives up its thread between batches.
