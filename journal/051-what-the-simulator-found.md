# What the simulator found

- **Topic:** Testing

Its first 8,000 seeds had 66 failures, and the next 34,000, after the first fixes, had 9. None was a wrong row on a
replica. Nearly all were a node that never came back, or came back the expensive way. The tests are in
`tools/sim/tests/sim`, but for one in `stream`. Failures were counted by their symptoms; not each was traced.

| What happened | Why | Fix | Seen in |
|---|---|---|---|
| Two replicas that list each other never caught up | One that was too far behind took its new seed from the other, which was as stale; for ever | A replica gives a seed only while it is ready and its snapshot moves | With the next, 48 of 8,000 |
| A replica waited for ever for a committed spool | Its backlog was full, so the commit lane read nothing and could not notice a stale upstream, while the bulk lane got pings | The bulk lane leaves an upstream that only pings while it owes rows | |
| A second's restart of an upstream cost a whole new seed | A younger fallback said "too old" five times meanwhile | Wait 30 s, unless every upstream says so | 6 of 8,000 |
| A decoder halted with "an earlier sync failed" | Another task's echo of the fault was recorded first | Record the fault at once | 9 of 8,000 |
| **The primary lost an acknowledged commit** | Killed between renaming its identity file and syncing the folder, it read the new file at the next start. A power cut then brought back "being made", and `--init` made it again | Reading a control file syncs its folder (found at the same time in `log`) | 2 of 8,000 |
| A replica stayed up and did nothing, for ever | Stopping the stream's tasks one by one, after an interrupted seed, could record `Stopping`, which it took for an order | `Stream::close` never reports that | 1 of 8,000 |
| A decoder held a commit without its rows, for ever | A flipped bit in a spool's newest index entries reads as a torn tail. The rows were read again, and dropped because the commit was known | Seal them again | 6 of 34,000 |
| A replica turned reports away while it refetched a damaged spool | Every new attempt began as not ready | The store is sound, so it goes on answering | 3 of 34,000 |

**Fixes that were not enough.**

- A seed was first refused when the *commit lane* had been silent. But a replica that lacks a spool still gets a few
  commits from each upstream that it tries, and passes them on, so the whole cycle looked alive. Now it is the snapshot
  that must move.
- The 30 s wait alone made things worse. After a seed the replica went through its silent upstreams first, 1.5 s each,
  and by then the seed's source had trimmed what came next: another 30 s. Now it follows that source first. These two
  left 6 failures in 6,000 seeds, and then none.

**Then 100,000 seeds**, with eager staging too, took 765 s on 12 threads of a machine with a load of about 100. Three failed.

- One showed a **rolled-back row**. On a full disk the simulated engine's compaction failed, after it had hidden its
  garbage from cursors. The sweeper saw nothing to delete and retired the transaction; a seed then copied the files.
  The fault was the stand-in's and not RocksDB's.
- Two were the judge's. A follower of a replica that has just seeded mid-transaction can look caught up and still need a
  seed itself. The cluster now counts as healthy only once such transactions are applied everywhere.

After that, seeds 0 to 45,000 passed, with a full disk no longer allowed to halt a node.

**Another 100,000 seeds**, with two-copy commit and promotion, had 8 failures. None was a wrong row or a lost commit.

| What happened | Why | Fix | Seeds |
|---|---|---|---|
| A replica was over a second late | Replicas that list each other lost their source and came to follow each other, in a loop. Only 1.5 s of silence ended it | After 150 ms of quiet a replica sends a mark up its chain of upstreams. If the mark comes back to it, it moves on | 13346, 13684, 37153 |
| The same, after 6 s without commits | A promoted node relayed each lane to a decoder chosen at random. One of the two had refilled and was too young, so only one attempt in four worked, and each round passed through a loop | Both lanes go to one decoder, and the turn passes on when a commit lane ends | 5092, 77620 |
| A statement got 57P03 | The workload's fault. The client that creates the tables waited for room on a full disk, and tried again on a node that had been deposed meanwhile. A replica that has not caught up is right to refuse | It leaves a deposed primary, as every other client does. The check is unchanged | 66479, 67505, 99608 |

Any fix gives a seed another run, so that it passes proves nothing. A throwaway build of the failing commit therefore
switched the first two fixes on at a given simulated time. Never switched on, the five seeds failed as before, and so did
both tests in `detours.rs`. Switched on just before the trouble, all five passed: 5092 caught up at 13.3 s instead of
19.2 s, and 77620 at 12.9 s instead of 19.7 s. Then seeds 0 to 3,000 passed; the 100,000 were not run again.

An upstream that is cut off, but in no loop, still costs its 1.5 s. The judge allows 1 s from the moment that all have
caught up, so a replica that is then in the middle of such a wait could still fail a seed.

After these fixes, at `e7d73d3`, seeds 0 to 100,000 passed in one run.
