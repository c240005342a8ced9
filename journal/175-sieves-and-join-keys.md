# Filters and the keys of joins, inside the scan

- **Topic:** SQL

**The problem.** A scan decoded every column that the query named, of every row, and only then did a filter or a join throw most of them away.
One customer's order lines took 3 s, against PostgreSQL's 0.5 ms.

## Filters

| Option | Why, or why not |
|---|---|
| The scan takes over the filter | It must then be exact on every path, and raise the same errors in the same order |
| **The scan may drop rows that the filter would, and the filter stays** | Rows that pass are tested twice. But no mistake in ordering or skipping tests can give a wrong row |

We call such a test a sieve. Sieves are sorted by the time that they last took for each row removed, so no statistics are needed. One that removes
little rests for 16 batches. One that meets an error gives up, since `k <> 0 AND 100 / k > 10` may be tried in either order. A column with a
dictionary is tested once for each entry. Bounds on integers and dates skip whole segments.

At first every sieve that passed over 60% rested. Then a tenth of Q1 went on the query's filter copying numerics, to remove 2% of the rows. So a
cheap filter now always runs.

## Joins

DataFusion can hand a join's keys to a scan, but as an expression that probes the join's hash table, and a scan cannot know when that will be
ready. We did not measure it. We wanted lookups by key, which need the keys before the first row is read. So a small operator collects the left
side's integer keys, and the scans beneath the right side wait for them. A few keys that begin the primary key become ranges, on a primary too. Others
become a bitmap, exact if they lie close together and hashed if not.

**A trap, found by reasoning and not by a test.** Keys pass down through `GROUP BY`, which is what makes a decorrelated subquery cheap. A sieve
that rests would then remove *some* rows of a group that the join will discard. Its `count` might be zero, and `sum / count` would fail the query before the
join saw it. So beneath an aggregate a sieve never rests. For the same reason keys cross to the other side only of joins that need a partner.

Keys of other types, and keys that are expressions, are not passed.

| ms, four cores, TPC-H at scale 1 | `e46423e` | Now | PostgreSQL, with indexes |
|---|--:|--:|--:|
| Orders of a customer | 7 | 5 | under 1 |
| Lines of a part | 1,230 | 11 | 1 |
| Lines of a customer | 3,355 | 10 | 1 |
| One order, joined by keys | 20 | 6 | 1 |

The first three still scan one column, so they grow with the table: at scale 10 they take 26, 174 and 41 ms. A replica has no secondary indexes.
