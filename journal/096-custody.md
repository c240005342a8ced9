# A log is a second copy only with a replica

- **Topic:** Losing the primary
- **Superseded:** By [Raft](101-raft-over-the-wal.md). This protocol's code is gone.

**Problem.** A decoder has no store, and trimmed its log to `--retain` whoever had what went. So if every replica was a
minute behind, at 40,000 commits a second and the default cap, the primary's disk was the only copy of what lay between.
One lost disk then lost acknowledged commits, with no other fault than slow replicas. When the simulator was allowed to lose a
primary under tight retention, 5 seeds of 3,000 ended so ([78](078-attacking-failover.md)).

Three promises pull against each other here: a confirmed commit is never lost, `--retain` is a cap, and a dead replica
costs nobody anything.

| Option | Why not |
|---|---|
| Document it, and alert | That is what we had. It is still a lost commit. |
| Hold commits at the cap until a replica has them | A minute's trouble with reports would stop the orders. |
| Keep all that any replica lacks | That is a replication slot, and one dead replica fills the disk. |
| The decoder keeps a store of its own | It alone keeps all three promises. But it is a replica by another name: the database's size on disk, and most of the decoder's memory. Whoever wants that can start a replica on that machine. |
| **Keep what the furthest replica lacks** | Chosen. |

Each replica tells the decoders that it watches how far its own disk holds the database. A decoder
keeps everything after the furthest, so one replica of twelve that keeps up frees it
of the other eleven. Nothing is added to the path of a commit.

- **A replica that is running is waited for without limit.** If that fills the decoders' disks, commits wait. That costs
  time, and stopping the replica ends it.
- **When all are gone,** the decoder keeps their log until it takes half of the disk's room. So they cannot stop a commit.
  Whoever gives `--retain` has asked for a cap, and gets it after ten seconds, unless they add `--keep-for-absent`.
- A decoder that restarts has heard from nobody, and must not conclude that there are no replicas. One empty file remembers
  that there were.

**A wrong guess.** We first counted a replica as running only while its reports came. The test with a thin link failed at
once: the link was so full that the decoder's welcome never arrived in time, so the slowest replica, which most needed
keeping for, looked dead. Its calls travel the other way, and now count too.

**Result.** The simulator now loses primaries under tight retention in its ordinary plans. 8,000 seeds passed, with 5,218
promotions. Of 10,000 more, [two failed](097-the-last-check.md), and are not yet mended.

**What remains.** If every replica is gone for longer than the decoders keep their log, commits have one copy until one
is started; losing the primary's disk then is the loss of two machines or more. And a decoder that replicas no longer name,
say because its one follower was promoted, takes them for gone, and grows to half of its disk before it gives up. Three seeds of
3,000 showed that, before the simulator's decoders were given a cap.
