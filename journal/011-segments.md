# Growing, zero-filled or recycled segments

- **Topic:** Logs and the stream

**Problem.** A commit waits for one append and one `fdatasync`. If the file grows, that sync must also commit
the file system's journal, which the store's compactions share.

**Measured** with `crates/log/examples/sync_latency.rs`: 8 kB and a sync, back to back for 4 s, in 32 MB segments
on ext4 in a virtual machine. "Compacting" adds a writer of 64 MB files at up to 200 MB/s. Each cell has three
runs. The machine was shared, and busier from each run to the next, so compare only within a run.

| Segments | Compacting | p50, µs | p99, ms | Syncs a second |
|---|---|---|---|---|
| growing | no | 465, 294, 390 | 0.9, 0.6, 6.1 | 2030, 3281, 1350 |
| zero-filled | no | 215, 167, 177 | 0.7, 1.1, 2.6 | 4216, 4603, 3720 |
| recycled | no | 158, 287, 214 | 0.5, 4.0, 3.6 | 5224, 2145, 2763 |
| growing | yes | 348, 791, 448 | 1.1, 4.9, 8.4 | 2298, 960, 962 |
| zero-filled | yes | 166, 384, 173 | 0.9, 3.9, 4.4 | 4433, 1725, 2090 |
| recycled | yes | 187, 424, 219 | 1.1, 4.2, 3.2 | 3758, 1720, 2771 |

**Chosen.** Recycle what `trim` gives up, and zero-fill a spare when there is none; grow only if neither is ready.
That about halves the median. The noise hides any difference between recycled and zero-filled, but recycling
writes nothing extra. `fallocate` was not tried: the first write to such a block still changes metadata.

**Wrong guess.** Prepared segments were expected to cut the tail under compaction most of all. They did not: the
slowest sync was 18 to 27 ms growing, 18 to 34 ms zero-filled and 18 to 24 ms recycled. The likely cause is the
device's queue rather than the journal, so the cure would be to pace the compactions' writes.

**Costs that remain.** Until a log first reaches its retention cap, each byte is written twice, also on a replica,
which syncs too seldom to gain. The first sync in each segment also syncs the folder, because a segment is named
after its first LSN and so cannot be named in advance. Beginning a segment syncs nothing.

**Readers have no index.** One scans headers from the start of its segment: 10 ms to get 31 MB in, paid once for
each connection. After that an 8 kB frame takes about 2 µs from the cache, read in blocks of 128 kB.
