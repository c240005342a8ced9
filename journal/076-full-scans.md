# Full scans, beside PostgreSQL

- **Topic:** SQL

**Problem.** A full-table aggregate should be faster on a replica than on a PostgreSQL standby with the same cores. **It is for the
sum of text lengths, and is not for a plain count and sum.**

Processor time in ms for 1M rows on four cores, from `scripts/aggregates.sh`: the mean of five runs. The machine was too busy for
wall times to mean much, and these move by a tenth or more. PostgreSQL 19 has its tables in shared buffers, and four processes.

| | Settled: before | after | PostgreSQL | Just rewritten: before | after | PostgreSQL |
|---|---|---|---|---|---|---|
| 330 bytes: count and sum | 652 | 536 | 394 | 1,614 | 1,268 | 832 |
| GROUP BY | 762 | 598 | 514 | 1,112 | 1,150 | 840 |
| sum of text lengths | 976 | 1,086 | 1,732 | 1,370 | 1,308 | 1,952 |
| three integers: count and sum | 304 | 268 | 182 | 562 | 484 | 640 |
| GROUP BY | 290 | 268 | 266 | 544 | 504 | 352 |

An earlier run of PostgreSQL gave 238 for the 640. It also chose one process for the first GROUP BY, until its costs for parallel
plans were set to zero.

**Where the time goes.** The profile is flat. The largest part is LZ4, at an eighth; reading, checking and unpacking a block makes
the wide table cost twice the narrow one. Most of the rest is RocksDB's iterator, a dozen small functions for each version.

**What was changed.** The scan asked the cursor for each entry several times, and copied every row to a page. It now asks once, and
a report decodes rows where they lie. That saved about an eighth on a settled table, and nothing certain on a rewritten one.

**What would avoid the rest,** and was not built then ([entry 94](094-zones.md) builds the first):

- *A cache of decoded columns,* good until the table's next commit. It would win this comparison. But one integer column of the real
  table is 480 MB, twice the reports' whole budget, and the tables that fit are the ones written all the time.
- *Uncompressed or larger blocks.* The first gives up disk and page cache on every node, and the second slows reads by key.
- *Files by column for settled rows.* The real answer, and a second store.
