# How much memory and disk reports get

- **Topic:** SQL

**The problem.** `--query-memory` was 256MB on any machine. With it TPC-H took 18 times DuckDB's time, and with 4GB three times. Nobody who tries
a database first reads about its flags.

**A quarter of the machine,** or of the least limit among the process's cgroups, and never less than before. It is a cap: an idle replica holds none of it.
DuckDB takes 80%, but a replica's files are read through the kernel's cache, and its machine often has a decoder too. We did not measure other shares.
`cluster up` divides one quarter among its replicas. Replicas that are started by hand on one machine do not know of each other, and need the flag.

The end-to-end tests still give their replicas 256MB, so that a test of the budget is as hard on a large machine as on a small one.

**Spills had no useful bound.** DataFusion's is 100 GB, and [one bad plan](178-ordering-joins.md) filled a disk. A replica with a full disk stops following, so a
report could make all the others stale. Now all spill files together may take half of the room that the disk would have without them, as measured
whenever a query starts. A fixed size would need a flag, and would be wrong for most disks.

**With little memory,** TPC-H at scale 1 gave all 22 answers in 256MB. In 64MB it gave 21: Q9 failed with `53200`. When one hash join does not fit, all of a query's joins
are sorted instead, and their sorts then have too little each. Sorting only the joins that need it is left to do.
