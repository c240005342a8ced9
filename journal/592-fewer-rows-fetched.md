# Fewer rows fetched: intersections, and `INCLUDE`

- **Topic:** Indexes

**The problem.** Rows lie in the order of their keys, so each that an index finds is a random page, at about 2 µs. A query with two indexed conditions took
2.5 times as long as on a standby, and one that a covering index answers there 3.4 to 4 times.

**Intersections.** Two indexes have different runs, but both know a version by its segment and number. A probe may name a *sieve*: it lists the other index's
versions first, and skips the candidates that are not among them. The engine's rows pass unsifted. One is used if it lists at most 25 entries for each
row that would be fetched, and under half of the table. Those figures are reasoned, and were not tuned.

**`INCLUDE`.** The columns go at the end of the entry as a row has them, so a numeric keeps its scale and a zero its sign. So do the key's own columns, where
the key has lost something. Leaving the definition's new field out where it is empty broke `freshet verify`, whose messages have no lengths for structs.

**Not built.** Carrying columns that probes keep fetching, fetching in sorted batches, and costs that know the cache's misses. Batches would not help a probe
for one value, whose candidates already come in the order of their pages.
