# A thin link again: pauses, interruptions and urgent chunks

- **Topic:** Logs and the stream

**The problem.** On a link that a job fills, small commits' p99 lag was 92 to 175 ms [after the window was mended](005-two-lanes.md), and we
wanted 30. [Traces](188-where-a-slow-commit-spent-its-time.md) showed two causes.

**The first chunks.** The window had grown while the link was fast, and kept its size while idle. So a job began by queueing all of it: `link 244 ms`, once.
We had rejected starting again from the least, since a long link would take 28 round trips to fill. Now, after a second's pause, the window trusts the link for
8 MB/s, and doubles up to what it was. On a link of 140 ms that is about four round trips.

**Modest transactions.** Each commit of 5 MB held all later ones for `staging 200 ms`, of which its own 400 kB explained half. Its chunks took turns with the
job's, which are 500 kB each, and a chunk that had begun was always finished. Now a chunk is [interrupted](../crates/stream/src/lanes/pieces.rs) for a committed
transaction, or for a young one that is much smaller. And up to 1 MB of a committed one goes beyond the window: the commits that it overtakes could not be shown before it anyway.

| p99 while the job is open, ms | Before | After |
|---|---|---|
| 60 Mbit/s and 20,000 a second on 8 cores, with no modest transactions | 192 | 39 |
| The same with five | 313 | 41 |
| 120 Mbit/s and 40,000 a second on 8 cores, which that all but fills | 140, 150, 118 | 95, 39, 29 |
| The same on 32 cores | 103, 92, 175, on another day | 19, 20, 21 |

**What remains.** The least window is 32 kB, and is a queue where the commits leave little: at 24 Mbit/s the median was 43 ms, and a modest transaction
took half a second. We left it, since a replica that is merely busy also drives the window to its least. And when a primary catches up after a stall, its commits alone
overfill the link. Compressing them with zstd might help with that, and was not tried.

**The two runs that never ended are not explained.** They had the window as it was before journal 05's mend, which let the queue reach the 1.5 s after which a silent
link is dropped. **Wrong guess:** that lanes were then dropped and dialled for ever. We put that window back, and three runs had queues of 0.9 to 2.6 s. All ended,
and the one whose log we read dropped no lane. What fits, but is unproved, is that they were only slow: they were stopped at 200 s, the load goes on until the job is visible, and the backlog drains at what the commits
leave of the link, 6 of 15 MB/s. In our runs a busy machine doubled the job's own time.
