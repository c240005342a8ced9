# Values that repeat, and heavy reports beside light ones

- **Topic:** SQL

## The problem

On 100,000 rows with five values of `k`, `k IN (SELECT k …)` took 12 s where PostgreSQL takes 0.04, and `EXCEPT` took 31. DataFusion's
semi join visits every pair that matches. It does so without yielding, so a sum of 300 rows on another connection waited 26 s for a thread.
These are two faults: any join whose condition lets nothing through also keeps its thread.

## Semi joins

| Option | |
|---|---|
| A join operator of our own, which stops at the first match | Best in every case, but it would need spilling and partitioning written again. Not built |
| `DISTINCT` in the binder | It does not know yet which conditions become the join's keys |
| **After optimising, [reduce the searched side](../crates/query/src/engine/semi_joins.rs)** to a row for each key | An ordinary aggregate, which spills. With a least and a greatest value it also covers one `<`, `>` or `<>` |

The replica's processor time, in seconds, from one run each:

| | Before | After |
|---|--:|--:|
| `IN` | 6.7 | 0.04 |
| `NOT EXISTS` | 9.0 | 0.04 |
| `INTERSECT` | 15.7 | 0.12 |
| `EXCEPT` | 16.2 | 0.07 |
| `EXISTS (… b.k = a.k AND b.id <> a.id)` | 10.4 | 0.06 |
| `id >= ALL (SELECT id …)` | 14.3 | 0.06 |

We skipped the reduction where a side is unique by its primary key, and guessed that elsewhere it would pay for itself. It did not: TPC-H's Q21,
which searches an order's few lines, went from 275 ms to 633. There are no statistics to ask. But rows lie in key order, so the first 256 show
how often the key's leading column repeats, and that now decides.

## Threads

| Option | |
|---|---|
| Make every operator yield | They are DataFusion's, and a function that it calls cannot yield |
| A second pool for queries that read little | A query can read little and still be heavy, and one that reads 10 MB is light too |
| **[A runtime for each query](../crates/query/src/engine/runtimes.rs)**, kept for the next | The kernel preempts what will not yield |

Only the last was built. Beside four joins that let nothing through, on four cores, the small sum's worst wait fell from 12.5 s to 0.009 s.
One such join alone did not hold it up even before (0.06 s).

Runtimes are limited to two for each processor, since a hundred busy threads would outweigh the applier however low their priority. Beyond that
queries share, and can hold each other up as before. Those that read under a megabyte have as many runtimes again.
