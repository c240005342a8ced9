# When a stager seals

- **Topic:** The store

**The problem.** Stagers wrote each chunk to the memtable as it came. [Segments](170-segments-as-one-more-layer.md) want 16 MB at a time.
But whatever has not been sealed when its transaction commits holds up every later commit, and that is the number we care about most.
The last commit with only the memtable is `4330798`; `--seal-size 0` still runs that path.

## The rules

Chunks wait in the spool, which has them on disk anyway, so a waiting chunk is one entry of an index.

| Option | Why, or why not |
|---|---|
| Seal whatever is there whenever a stager is free | The least lag, but a replica with time to spare would make tiny segments, and fold them all again |
| Wait for 16 MB | A job at 17,000 rows a second would leave up to 3 s of its work to its commit, and 300 jobs 4.8 GB |
| **16 MB, or a second, or 64 MB over all jobs** | Chosen. A commit's last chunks go first, and are shared among the free stagers |

The first two were weighed on paper only. Sealing takes about three times a batch's size in memory, so only two batches of open
transactions are sealed at once, and one more for commits.

**Bytes were the wrong measure.** 16 MB of rows of 30 bytes are half a million versions to sort, and a table with no key goes through the
memtable at several times the cost. So a row counts as at least 128 bytes, or 2 kB if no segment takes it. We found that by reading, and
did not measure it unmended. With it, 32M narrow rows at 990,000 a second left a replica of two cores at most 60 ms behind, in 185 MiB.

**Stagers had too low a priority.** At a niceness of 10 they stood behind the compactions of small commits. One night each, on two cores:

| Batch | Niceness | A job's commit showed after, ms: median, worst | p99 of all lag |
|---|---|---|---|
| 16 MB | 10 | 166, 239 | 35 |
| 16 MB | 0 | 46, 110 | 32 |
| 8 MB | 3 | 38, 48 | 27 |

We took 16 MB and 3. Half the size would halve the wait, but a job of 60M rows would then leave 2,500 files, and twice the runs to merge
in random order. `--seal-size` is there for whoever prefers that.

## Both paths on the same nights

Two replicas of two cores each followed one decoder, on one machine and one disk. The primary had 8 cores on another.

| | Segments | Memtable |
|---|---|---|
| 16M rows loaded on eight connections, at 760,000 a second: worst lag | 0.33 s | 17.7 s |
| Each of those rows | 2.2 µs, 179 bytes | 5.1 µs, 682 bytes |
| The same again, at 620,000 | 0.26 s; 2.4 µs, 179 bytes | 22 s; 6.1 µs, 674 bytes |
| Each row, as four jobs rewrite them in key order | 3.9 µs, 181 bytes | 11.5 µs, 1,334 bytes |
| In random order | 8.8 µs, 315 bytes | 18.9 µs, 2,014 bytes |
| 40,000 a second and four inserting jobs at 293,000 rows a second: worst lag | 0.86 s (niceness 10) | 16.2 s |
| The same at 186,000 | 0.12 s | 4.8 s |
| 40,000 a second and four updating jobs at 126,000: worst lag; p99 | 0.30 s; 35 ms (niceness 10) | 0.31 s; 106 ms |
| That night's processor time and writes, reports included | 283 s, 8.9 GB | 368 s, 25.9 GB |
| The store afterwards | 1.5 GB | 3.0 GB |

Where the memtable keeps up, it shows a job's commit as soon or sooner. [The benchmarks](244-earlier-benchmarks.md#a-small-replica) have the other runs.

**What we could not show.** Beside 40,000 a second, that primary updated no more than 170,000 rows a second, or 39,000 in random order.
So only loads and inserts pressed the replica.
