# Going wide: every operation beside PostgreSQL and DuckDB

- **Topic:** SQL

**Problem.** Reports were tuned to TPC-H. Others took four to six times DuckDB's time, some a hundred times, and three failed.

**Method.** `scripts/reports.sh` has three suites: 256 single operations across eleven types, 37 queries like ClickBench's, and 25 like
CH-benCHmark's. PostgreSQL judges each answer. The worst ratios were mended first. It does not have every function, and it takes one
collation at a time (`LOCALE`).

## What each change gains by itself

Each line is a query on which only that change bears. Processor milliseconds for 1.5M rows on four threads, in `en_US.UTF-8`. The machine was
overloaded threefold, the figure before is of one run and the one after is the better of two, and the same query varied twofold. So trust only large ratios.

| Change | Query | Before | After | DuckDB |
|---|---|--:|--:|--:|
| The bound of a `LIMIT` reaches the scan | `SELECT * … ORDER BY i, id LIMIT 10` | 647 | 24 | 49 |
| The same, with the ranges read last to first | the latest ten page views | 721 | 25 | 10 |
| The same, comparing text in place of making its keys | `ORDER BY t DESC LIMIT 10` | 8,466 | 117 | 45 |
| `min` of text by comparing, through a table of ASCII's weights | `min(t)` | 2,957 | 110 | 89 |
| [A shared set](350-operators-that-spill.md) for `DISTINCT` | `count(DISTINCT uuid), count(*)` in 50 groups | 3,152 | 396 | 167 |
| The same in place of a sort | `sum(DISTINCT i)` in 50 groups | 3,616 | 333 | 121 |
| A shared table of groups | `GROUP BY i`, 150,000 groups | 235 | 194 | 119 |
| A percentile selects from arrays | `percentile_cont(0.95)` | 440 | 46 | 61 |
| Ordered aggregates keep arrays, not a state for each group | `array_agg(id ORDER BY id)`, 150,000 groups | 11,441 | 576 | 1,047 |
| Windows by batch | `sum(n) OVER (ORDER BY id)`, which needs no sort | 2,028 | 214 | 311 |
| Sorting by words (with windows by batch) | `rank() OVER (ORDER BY i)` | 396 | 246 | 102 |
| The same, by primary weights | `rank() OVER (ORDER BY t)` | 12,972 | 1,016 | 1,074 |
| Our join table | order lines joined to orders by three columns | 226 | 95 | 104 |
| UUIDs in bulk | `count(u)` | 119 | 53 | 1 |
| Join keys of any type reach the scan | a few texts; a few UUIDs | 161; 93 | 103; 105 | 118; 13 |
| `ILIKE` under a collation | `t ILIKE '%A%b%'`, with a timeout | 2,993 | 141 | 108 |
| `jsonb` read in place | `j->>'kind'`; `j @> …` | 1,198; 3,614 | 214; 209 | 210; 386 |
| Kernels for rounding and the time of day | `round(n, 1)`; `extract(hour …)` | 224; 219 | 24; 26 | 13; 91 |

## Whole workloads

One run on an otherwise idle machine of 32 cores, with all six of these side by side on cores of their own, and no writes. Wall time over
DuckDB's as a geometric mean, with the worst in brackets. Times under 5 ms count as 5.

| | 0.1.0 | After these changes |
|---|--:|--:|
| Like ClickBench, 4M rows, 8 cores | 3.05 (32), and one failed | 1.89 (3.6) |
| Like CH-benCHmark, the same | 2.14 (10) | 2.01 (10) |
| The two in 256 MB, 3M rows, 4 cores | | 2.14 (4.5); 1.88 (30) |
| Single operations, 1M rows, 4 cores | | 1.84 (28) |
| TPC-H at scale 1, with an index on each foreign key, 4 cores | 1.3 | 1.7 |

The target of 1.5, with none over 5, is missed. The join table shows little gain on whole queries.

## Wrong guesses, and what is left

- **Asking an index about a join's keys is not nearly free.** That made TPC-H slower: Q5, Q7, Q20 and Q21 took two to three times as long. With `enable_indexscan` off, Q5 and Q7 took
  little over half the processor time. Hundreds of keys were each estimated, at about 0.4 ms, only for the table to be scanned after all. Now only a few keys are, by the table's size,
  and fetching stops at the number of rows that was allowed. TPC-H has not been timed on an idle machine since.
- **Join keys for UUIDs gained nothing here.** Reading the key's own column is most of that scan. They pay only when other columns are wide.
- **A bound on the first key does nothing if most rows tie on it,** as when every group's count is 1. So the sort also moves beneath the select list
  over a `GROUP BY`, and means are worked out for the winners alone.
- **A filter gathers 4,096 rows before it gives any,** so the bound would have been learned only thousands of rows late. Filters beneath such a sort do not gather.
- **Text costs 30 to 70 ns a row to read,** in zstd and in copying, and that is now most of the gap on simple queries. A column has a dictionary only up to 256 values.
  DuckDB answers some of these from its statistics or its dictionaries, and reads no row.
- Still by the row evaluator, at 10 to 100 times DuckDB's time: numeric division, casts of floats to numerics and of UUIDs to text, `to_char` of a time of day, and
  `min` of intervals. `RANGE` frames with an offset are still DataFusion's, and slower than PostgreSQL's.
- `row_number() … = 1` and `avg(x) OVER (PARTITION BY k)` sort all rows, where DuckDB hashes.

## Regular expressions

A pattern's groups were given only if every way to match agreed on them, which refused `^https?://(?:www\.)?([^/]+)/.*$`. PostgreSQL's own rule is that
each piece in turn takes the longest text that lets the rest match. That is now followed where groups are neither nested nor repeated, and no quantifier is lazy.
Of 12,000 random such patterns, 4,052 matched their text, all with PostgreSQL's groups.
