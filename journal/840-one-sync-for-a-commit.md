# One sync for a commit

- **Topic:** Behind PostgreSQL

## The problem

With two decoders whose syncs took 100 ms, lag was 5 syncs long, 15 beside migrations, and about 50 beside jobs. Each decoder stored a group of frames in
steps: the catalog's patches (two syncs), each large commit's spool (three, behind whatever else its sealer had to sync), and the log (one, or three at a new segment). Only then
was the standby sent the group, and did the same. A commit also waited for the group before its own, and for more if over 64 frames were queued.

## The fewest that the promises need

A frame may be released, and confirmed to the slot, only once both decoders could go on from it after a power cut. That takes one sync of each file that
holds new bytes of it. None of those has to come before another, provided that a start can tell a group that was never released. So a group costs **one** sync's time.
A commit comes halfway through the group before it, on average: 1.5 syncs, and two at worst.

## The orders that were dropped

| The order | What it was for | Why it can go |
|---|---|---|
| The catalog's files before the frame | A start needs the catalog for the log's end | The frame carries its patch. The files are saved before each checkpoint of the stream, which keeps the log from there and names the place. A start applies the later patches, and holds the result against the last frame's digest. A patch of over 8 MB is in no frame, and is still saved first |
| A spool's index before the commit | A start finds the chunks by it | Each chunk has a header and a checksum, and the commit has the checksum of them all. A start reads on from the index's end, writes what it finds again, since a failed sync may have left that only in the cache, and syncs it |
| A spool's chunks and name before the commit | No commit lacks its rows | All three are synced at once, and nothing is released before all have ended. So a commit whose rows a start cannot find was never released or acknowledged, and is cut off like a torn tail. A checkpoint still syncs the spools of its commits first, so only later commits can go that way |
| The active decoder's sync before the standby's | The standby releases what it has synced, trusting that its partner has it too | The active one now says how far it has synced, and the standby releases nothing before that. If the active one loses the frame, the standby is ahead of it, as after any takeover, and it fetches the rest |
| A full segment before the next | Nothing: it had been synced already | |

Damage to the rows of a commit since the last checkpoint now passes for a tear, as damage to the log's last sync always has. The decoder is then on an old disk, and fetches
the end from its partner or a replica. Before, it emptied its stream and fetched all.

Two orders stay. The protections are saved before the frame that changes them, since they must outlast the stream, and they change seldom. A new segment's name is synced after its bytes, once in 32 MB.

## What else was in series

- **Sealers synced.** A commit's last chunk queued behind other jobs' syncs. Flushers now do those. A sealer waits only when a spool has 8 MB that no flush has begun on.
- **Two syncs of one file take turns,** because Linux reports a failure to only one of them. So a large commit may wait for one flush of its own spool.
- **The queue held 64 frames,** which is 30 ms at 2,000 commits a second. It holds 4,096 now, within the same memory.
- **The standby synced after each read of its socket.** Its partner now pings when it has sent all that it has.

The first attempt kept the last saved version of the catalog, and worked out its difference from the present one at each checkpoint. Versions share their tables, so that one
kept every column unpacked that had been looked at in half a second, and a decoder overran a budget of 64 MB. Now only the frames' own patches wait.

## Measured

Lag in syncs of 100 ms, which a preloaded library added on both decoders. Each phase ran once for 10 s, on a machine with a load of 90 on 32 cores, and all rows were right.
The jobs were 20 that stayed open, and ten commits a second of 400 kB.

| | Before: median | Worst | After: median | Worst |
|---|--:|--:|--:|--:|
| 20 commits a second | 3.2 | 7.7 | 1.8 | 2.9 |
| 2,000 | 4.9 | 9.7 | 1.6 | 2.1 |
| and up to 20 migrations a second | 14.9 | 22 | 1.6 | 2.3 |
| 2,000, and jobs | 47 | 75 | 1.7 | 2.6 |
| and migrations | 50 | 92 | 2.1 | 4.1 |

Groups still take turns. To overlap them would save half a sync on average, and cost two more hops between threads for each commit on a fast disk. That was not built.

## Tests

`e2e/postgres_source/held_syncs.rs` holds one kind of sync for ever, and sees what still shows. `sim/synced_commits.rs` cuts the power, kills the process or fails a sync at random writes, also during a start.
