# What the simulator found

Its first 8,000 seeds had 66 failures, and the next 34,000, after the first fixes, had 9. None was a wrong row on a
replica. Nearly all were a node that never came back, or came back the expensive way. The tests are in
`crates/sim/tests/sim`, but for one in `stream`. Failures were counted by their symptoms; not each was traced.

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
