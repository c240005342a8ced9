# Marking replaced rows by position

- **Topic:** The store

**The problem.** With random keys, every segment of a load overlaps every other, and updates fall in every page of keys. A scan by column merged
them all by key, each time. Updating 1 to 3% of a table made reports 2.5 to 6 times slower, and a report just after a 6 GB copy took 17.5 s against 0.22.

## Options

| | |
|---|---|
| A mark names the version that replaces its row, and counts where that shows | The first plan. Scans would still walk the engine for the new rows, at 1 to 3 µs each, which is most of the loss. Marks would also have to be carried through folds, cuts and retirements. Reasoned |
| Fold the engine's rows into small real segments, and mark beneath those | Reads by key and every index would pay for the further segments. Reasoned |
| **An image of a range of keys at one commit, advanced by a log** | Built |

An image has a bit for each version in each segment, and holds in memory the rows that are in no segment's columns, cut down to the columns that
scans have wanted. It is made by the rule that every reader uses, so cuts, aborts and partial rows need nothing new. It keeps its segments, so a fold
cannot make it wrong. It is not stored, so neither can a crash or a base backup.

The applier appends each small change of a scanned table to its region's log. A task advances the images ten times a second, and a scan does the rest.
A large commit only voids the logs. Its regions are surveyed again, by the task or by the partitions of the first scan.

Rows then come segment by segment. DataFusion is told of key order and may rely on it without a trace, so a pass over the finished plan frees only the scans that are beneath
an aggregate which uses no order. Other scans merge as before.

## Numbers

`scanning_a_table_with_random_keys` in `store/tests/store/scale.rs`: four million rows, three numbers of each, one thread, with no query above it.
Nanoseconds of processor time for a row, from one run on a machine with three times as much work as cores.

| State | In key order | By marks, first scan | Again | Memory, MB |
|---|--:|--:|--:|--:|
| Just loaded: 40 segments over one another | 255 | 67 | 14 | 0 |
| Folded, at rest | 6.9 | 6.3 | 7.1 | 0 |
| 2% updated | 74 | 16 | 15 | 3.5 |
| 8% updated | 135 | 23 | 15 | 12 |
| Then a job on half of the rows | 273 | 76 | 23 | 6.4 |

An update of a row that is still in a segment cost 15 µs in all, applying included. Most of that should be finding its number in the row pages.

Listing unmarked numbers a byte at a time took a repeated scan from 15 to 10 in two of four states, and left the others within the noise.
Finding a region's borders in the row pages, and not among the keys, showed no gain.

Whole reports were timed only in a build that was partly unoptimized, at a load of over 100 on 32 cores. Under 12,000 updates a second on three million rows, one took
0.13 to 0.27 s, against 0.08 at rest. The first after a copy of 500 MB took 0.71 s, against 0.15. Both miss their targets, of 1.5 and 2 times.

## What is left

- The first scan after a load must read every key, to find those that two ranges have copied. Hashing them takes a fifth of what merging does, but that is still
  more than a simple report costs at rest. Hashes that were stored at sealing would spare most of it, for four bytes a row.
- A restart loses the marks. The first scan then costs about what every scan used to.
- Marks may take three quarters of the memory for readers' pages. A region that finds no room is merged as before, and so pays for a fold.
