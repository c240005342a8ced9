# A tree of segments

- **Topic:** The store

## The problem

A table's segments were a sorted list. Every lookup walked it, and every edit copied and sorted it, along with the map of
all tables. A scan looks up once for each segment, and a fold edits once for each, so both were quadratic: one `sum` over
the same 15 million rows took 0.04 s with 255 segments and 13 s with 42,000. A terabyte makes about 85,000.

Reading the code found more of the kind. Each page of a scan by row collected and sorted every segment up to the end of
its range. Each step of a fold copied and sorted all its inputs. The vacuum planned one merge, from a sweep that was
itself quadratic in the depth, and then planned again.

## The design

Each table has a persistent, weight-balanced interval tree (`store/src/segments/tree`), and the tables are a persistent
map. A node knows the piece of its subtree that ends last, the sums of its sizes, and whether one transaction staged all
of it. So an estimate of a range's size visits only its two ends, and an open job is skipped by whole subtrees.
A merge takes a lazy walk instead of a list. A fold keeps its inputs in a tree of its own. One sweep with a heap plans
all the merges that share no run. Nothing that is stored has changed.

Considered, and not built:

- **`imbl`'s ordered map alone** cannot keep a subtree's reach, so one wide segment would make every search linear.
  The interval trees that I know of on crates.io are either not persistent or keep no sums.
- **A sorted list for each run** needs no reach. But each sealed segment is a run, and a load in key order stays so.
- **Key prefixes within the nodes** would save cache misses. The last row but one below shows 5 µs to gain at most.

## Numbers

`tests/store/scale.rs`, with RocksDB, files in memory, and 64 rows in a segment, so that bookkeeping is not hidden by
rows. Microseconds of processor time, before / after. One run each, on a machine with several times more work than cores:
equal work varied by a third.

| Segments | 255 | 4,000 | 20,000 | 100,000 |
|---|--:|--:|--:|--:|
| Seal, for each segment | 74 / 95 | 104 / 75 | 442 / 96 | / 95 |
| Scan, for each segment | 22 / 23 | 49 / 28 | 861 / 25 | / 25 |
| Fold, for each segment | 237 / 229 | 1,410 / 457 | unfinished / 534 | / 528 |
| Vacuum with nothing to do, for each segment | 12 / 7 | 4 / 6 | 7 / 8 | / 8 |
| First row of a range with no end | 186 / 121 | 604 / 234 | 13,800 / 202 | / 208 |
| Read by key, of 100 keys | 17 / 13 | 128 / 24 | 4,500 / 20 | / 19 |
| Read by key, anywhere | 14 / 15 | 92 / 43 | 5,400 / 41 | / 37 |

The old code's fold of 20,000 was stopped after some minutes, so it never came to 100,000. Sealing one segment into each
of 50 and of 5,000 tables took 58 and 132 µs before, and 78 and 74 after.

## What is left

- Reads from anywhere, and folds, step up once between 255 and 4,000, and are level from there. The cache keeps at most
  2,048 files open, so beyond that most reads open one and parse its footer. That is the likely cause; it was not profiled.
  Once pages were cached too, a read from anywhere took 7 µs at 255 and 33 at 100,000, and one of 100 keys 4.5 and 8.7.
- A vacuum still looks at every segment, even with nothing to do: 0.8 s in every ten at 100,000.
