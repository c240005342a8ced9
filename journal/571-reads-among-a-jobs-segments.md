# Reads among a job's segments

- **Topic:** The store

A job's commit costs a replica nothing, but reads paid for it until the next fold, which is 10 to 30 s away.

## Segments that all overlap

Eight slow jobs with scattered keys leave 96 segments that each span the table. Every row that was fetched asked each one's filter.

| Option | Outcome |
|---|---|
| Merge each open job's segments to a depth of four | Eight jobs still leave 32, and each row is written several times more. Not built |
| One Bloom filter for all of them | A quarter of the rows were in some job, and each of those would still ask all 96. Not built |
| **A hash table from a key's fingerprint to its segments** | Chosen. One cache miss, whatever the number of jobs |

It takes 8 bytes for a key when it is full, up to a 32nd of the store's memory. Beyond that, and after a restart, segments are asked one by one as before.
A job in key order, and a table's copy, are not listed.

## A purge

100,000 deleted rows headed an index. Each probe fetched two random pages for each of them, side by side with all the other probes.

| Option | Outcome |
|---|---|
| Mark what a job replaces before it commits | The purge's last segment is sealed at its commit, so this would delay that. Not built |
| Use the marks that reports have | They hold the engine's rows in memory too, and are built for whole regions. Not built |
| A sweep of one segment, once single checks have paid for it | **Worse at first:** the p99 went from 2.0 s to 10 and 14 s |
| **The same, with each mark dated by the commit that replaced the version** | Chosen |

The first sweep failed for an old reason. A mark was dated by the snapshot of the probe that made it, and 64 marks share one date. So under writes each new probe
made the marks useless to every probe that was already running, which then paid for another sweep. Now no two segments are swept against each other twice, either.

A marked entry still costs a step. So a run also remembers the stretches in which every entry was dead, and a later probe begins beyond them.

## Sheets

Probes that came together each computed the same entries of a log. Now one does, and the others wait up to 2 ms for it. Sheets have up to three threads, one for
a table at a time, at the priority of sessions. **No gain was measured:** in that test all threads had one priority, and quick reads waited behind slow ones.

## Figures

A table of 1.2 million rows with a random key and six indexes, under 100 updates a second. Single runs, on a machine with a load of 120 to 160.
The old binary was the shipped build. In the new, only `store`, `segments` and `replica` were fully optimised.

| | Before | After | Standby |
|---|--:|--:|--:|
| Processor ms for ten rows by an index, at rest | 0.12 | 0.16 | 0.08 |
| The same just after eight scattered jobs | 0.59 | 0.28 | 0.07 |
| The oldest ten rows through a purge: mean, ms | 745 | 78 | 22 |
| Their p99 | 2,024 | 806 | 72 |

What is left after the jobs has a flat profile, with many cold pages. A range of keys still opens every segment that overlaps it.
A table that gets its first key is still copied, and reads of it wait for that.
