# Operators that spill, and one hash table for all partitions

- **Topic:** SQL

**Problem.** `count(DISTINCT)` beside another aggregate, `sum(x) OVER ()` and a percentile could not spill. One join that did not fit began the whole query
again with sorts, on two threads. And over half of a large `GROUP BY` was one function that waited for cache misses, one at a time.

## The roofline

One core of the (busy) test machine, by a ten-line C loop:

| | ns |
|---|--:|
| Reading 8 bytes in sequence (16.5 GB/s) | 0.5 |
| A random read in 8 MB, and in 64 MB, when many are in flight | 2.4, 11 |
| The same, when each waits for the last | 160, 340 |

So a hash table costs what its dependent misses do, and the design is to have none. Each step is taken for a whole batch before the next.
There is no `unsafe`, and so no prefetch instruction: a loop that only loads, into `black_box`, does as well.

| For each row, ns | Floor | Measured | DuckDB |
|---|--:|--:|--:|
| Scan and test one integer | 0.5 | 5 | 2 |
| Group by an integer, 150,000 groups: a slot, a key and a count | 8 to 35 | 130 | 80 |
| Join by three integers to 150,000 rows: a slot, a link and five values | 17 to 80 | 63 | 70 |

The floors are those reads in flight, in 8 MB and in 64 MB, since the cache was shared with many others. A scan is ten times from its floor, spread evenly
over `pread`, checksums, unpacking and comparing. A group is four times from it at best.

## The operators

| | Design | Not chosen, and why |
|---|---|---|
| Groups | One table in 32 locked shards takes the first stage's states. When the pool refuses, it takes no new key, and those rows go to 32 files, each grouped later in the same way | DataFusion's last stage deals every row to a partition and hashes it again, and spills by sorting. It stays for aggregates whose groups grow, and for the second attempt |
| `DISTINCT` | The same table marks each value's first row, and the aggregate has a filter on that | A second `GROUP BY` serves only one distinct argument |
| Joins | Grace: both sides go to 32 files, whose pairs are joined in reserved memory | Splitting a bucket again. One that does not fit is known before any row is given, and the old restart with sorts takes it |
| Windows | Rows enter the aggregates as they come. Only the open partition's rows wait, and they spill | Rewriting to a join with a grouped copy reads the input twice, and is wrong if it varies |
| Percentiles | Selection in memory. The second attempt sorts and counts, and keeps only the ranks that are wanted | Always sorting: 10M values took 12.7 s that way in 256 MB, and 1.5M take 46 ms by selection |
| Sorts | In one piece, a word at a time, if half of the pool holds it. Otherwise DataFusion's | |

Only the chosen designs were built. DataFusion's are the figures "before" in [348](348-going-wide.md).

With `--query-memory 256MB`, all 62 queries of the two workloads were right at 1.5M rows, for about 1.15 times the processor time. The whole replica peaked at 255 MB.

**Not done.** Memory is still predicted, by the pool, and not measured from the allocator. `mode`, `string_agg` and `array_agg` of one huge group do not spill,
nor does a join whose order is relied on, which begins again as before.
