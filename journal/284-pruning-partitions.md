# Pruning partitions

- **Topic:** SQL

## The problem

Replicas [knew the bounds](262-indexes-and-bounds.md), and read every partition all the same. One key among 1,000 took 40 ms.

## The design

Both executors already turn conditions into ranges of a primary key's bytes. They are given a stand-in table whose primary key is the
partition key, and the bounds are encoded in the same way. So there is no third analyser of conditions, and ranges and lists share one binary
search. The default partition is read only if the ranges touch a gap, or may hold a NULL. A hash needs the whole key, which is decoded again.

The price is that a key must compare as its bytes do. Expressions, floats, and ranges of enums or of text under a linguistic collation are not pruned, and `IS NULL` prunes nothing.

- **The sorted bounds** are kept in the decoded definition, so they last exactly as long as it does.
- **A plan holds no partition.** It rests on the parent's columns, and plans a partition when a run first comes to it, keeping 128. A plan for each
  partition would take memory by their number, and be lost at each `ATTACH`. Comparing the parent's whole definition, as for other tables, would have
  made each execution linear after any DDL. Neither was built.
- **So a partition that is being copied is met only while running.** A query's columns are now announced just before its first row, so that it can still wait and start again.
- **Order.** Ranges are read in turn if the order is the key's. Otherwise up to 128 are merged, and one with no fitting index is sorted.
- **A lookup that cannot prune** may probe 2,048 partitions before it becomes a report.
- **Hashes** of text differ on a big-endian server. The decoder passes on no hash bounds of such a one. None was tried.

## What it gains

One random key among 10,000 range partitions, as text, from one connection. One run, on a crowded machine, of a build that was only partly optimised.

| | ms |
|---|--:|
| By row | 0.26 |
| PostgreSQL 18 | 0.35 |
| As a report, pruned | 26 |

**A report still checks each partition while it is bound,** since only there can it wait for one. That is what its 26 ms seem to be. It does not prune by a join.
