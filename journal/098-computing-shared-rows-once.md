# Computing shared rows once

- **Topic:** SQL

## The problem

A report may use the same rows twice: a `WITH` query, or the rows around a correlated subquery. We copied the plan, and
two copies of a `LIMIT`, of ties or of a float sum need not agree. [Journal 87](087-reading-the-sql-front.md) ran such reports
in one partition, which fails when one copy spills and the other does not.

## Options

| | |
|---|---|
| Refuse them | Loses common reports, such as a correlated subquery over a top ten |
| Keep every `WITH` query that is used twice, as PostgreSQL does | A use could no longer narrow its scan to its own keys, and every correlated subquery would keep its outer table |
| Hand each batch to all readers as it is made | A join reads one side to the end first, so a bounded queue deadlocks |
| **Keep only what can vary, computed to the end at its first use** | DataFusion's materialized CTE does the keeping, within the pool, and spills |

Only the last was built. A plan is [marked](../crates/query/src/bind/shared.rs) before it is copied, since
unnesting gives each copy new column ids and copies cannot be recognised afterwards. A mark that is used once is dropped,
so such plans are as they were. Use inside a recursive step counts as many. `random()` in shared rows need no longer be refused.

Marked rows that depend on an outer row are marked again once the outer values are joined in. That does not reach
`x IN (q)`, whose three parts are each joined apart. There, a correlated `q` that can vary is read in one pass.

## What went wrong

We expected DataFusion's part just to work. But it runs all of a query's scalar subqueries at once, and one that read shared rows
which needed another's value failed with an internal error. They now [run in order](../crates/query/src/engine/subquery_order.rs).

## Result

Nine clients sent a mix of reports for 15 s to a primary with 256 MB and 250,000 rows. One run each, on five shared cores.

| Right / wrong / `53200` | One partition | Computed once |
|---|---|---|
| `DISTINCT ON` with ties, joined to itself | 11 / **12** / 16 | 45 / 0 / 32 |
| All rows numbered with ties, joined to themselves | 0 / 0 / 17 | 4 / 0 / 25 |
| `LIMIT 300` with ties, joined to itself | 9 / 0 / 1 | 35 / 0 / 1 |
| A correlated subquery over float sums | 14 / 0 / 5 | 24 / 0 / 0 |

So many reports at once still often run out of memory. And shared rows are computed to the end, with all their columns, even if
every reader wants only the first.

The generator of journal 87 then sent about 15,700 statements to a primary and to PostgreSQL 19. About 5,400 drew their tables from
`WITH` queries, 1,850 of those through parallel scans, and 10,700 had bound parameters. Four answers differed, each a `UNION`
of `char` that showed the other of two equal values, `'a'` and `'a '`.

## Three smaller differences

| | Now |
|---|---|
| `min`, `max` and correlated subqueries took `-0` for `0` | They work on [integers](../crates/query/src/functions/ordinal.rs) that keep the sign |
| A `RANGE` bound that overflowed a `bigint` took in the NULLs | The frame is found in 38 digits |
| `a IS NOT NULL` became NULL with the key `a IS NULL` | `0A000` |
