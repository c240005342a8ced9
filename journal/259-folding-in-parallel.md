# Folding in parallel

- **Topic:** The store

## The problem

One thread rewrote every segment of every table. After a first copy of 6 GB with UUID keys, all segments overlapped, and
folding ended 130 s after the first answer. Until then a report took 17.5 s, against 0.22.

## The design

The obvious way is one independent fold for each range of keys. But a segment's name records only how much of its
*start* no longer counts, and with random keys every range cuts every segment in the middle. That needs names with holes:
a new format, and a new rule for every reader. It was not built.

Instead a step is split in two. *Preparing* reads the inputs and writes a file, which nobody sees. *Committing* names the
file, cuts the inputs, and deletes from the engine. Folders prepare consecutive parts of about eight segments at once, and
the vacuum commits them in key order (`store/src/vacuum/parts.rs`). Readers and crashes see only states that one thread
would pass through. Tables, separate ranges and merges that share no run go side by side as well, with the same folders.

A folder needs three segments' worth of memory, and those after the first may have an eighth of the store's, up to eight
in all. A replica has one at the default 512MB, three at 1GiB and eight from 3GiB. That memory is taken from RocksDB's
for good: lending it only during a fold would mean shrinking the cache under readers, and was not tried.
Folders run at bulk priority, and wait while the engine is behind. Near a full disk only the first part runs.

## Numbers

`scale::folding_a_load_in_random_order`: 128 sealed segments of 100,000 random keys each, with a segment size of 16 MB.
The four ran at the same time, at bulk priority, on a machine with six times more work than cores. The calmer
figures are from later runs, one after another, with about as much work as cores. One run each.

| Folders | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| Processor time on the crowded machine, s | 20.2 | 20.4 | 20.3 | 19.7 |
| Processor time on the calmer one, s | 17.0 | 18.6 | 18.8 | 21.5 |
| Wait on the crowded machine, s | 132 | 74 | 48 | 41 |
| Wait on the calmer one, s | 16.9 | 14.0 | 6.9 | 4.8 |
| Folders ready to run, on average | 1.0 | 1.4 | 2.2 | 4.0 |
| Segments afterwards | 92 | 99 | 99 | 99 |
| The process's peak, MB | 90 | 153 | 235 | 316 |

Before the change, the same load took 19.5 and 21.8 s of processor time. With 32 segments it was 3.1 to 3.2 s before and
2.7 to 3.0 after. On the calmer machine eight folders took a quarter more than one; why was not found.
There are 8% more segments, since each part's last one is short.
With segments of only 64 rows, a fold takes 510, 570 and 600 µs for each of 255, 4,000 and 20,000, against 230, 460 and 530
before. There a part is little work for the thread that is started for it.

## What is left

- Half of eight folders were idle. This fold has only about a dozen parts, and a part that is done keeps its folder until
  the earlier ones are. A summary has only nine keys, so borders are coarse where many segments overlap.
- A fold of rows that are mostly in the engine gains little. Borders come from segments alone, and a folder stops once
  it holds many keys to delete.
- Segments at the bottom are no larger. A step holds its whole segment in memory, so that needs a writer that streams.
