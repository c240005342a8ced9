# Where a slow commit spent its time

- **Topic:** Operation

**The problem.** Two spikes in [the whole night](084-the-whole-night.md), of 1.6 and 2 s on one replica each, were never explained.
A node [names a cause](045-naming-the-cause.md) from samples five times a second, and logs it only after ten seconds. A spike is over by then.

| Option | Why, or why not |
|---|---|
| Time every commit | Thousands of records a second that say the same, since commits travel in groups |
| Each node logs its own slow steps | Somebody must then line up fifteen logs, and a slow link is in none of them |
| Put the times in the heartbeat's record | Records keep their bytes and positions from node to node, and are stored |
| **Send a trace beside each heartbeat** | Twenty small messages a second on each link, nothing on disk, and the last node has the whole story |

A trace goes just ahead of its heartbeat's frame, so that the receiver has it before anything can pass the frame on.

**A late heartbeat is seldom the one that was stuck.** If a replica's write takes a second, that batch most likely holds no
heartbeat, and the next twenty wait in the socket and seem to have been slow on the link. So each node remembers the intervals in
which it was writing, waiting for staging or standing still, and a heartbeat is charged its overlap with them. The same makes one that
queued behind a large commit say `staging`, though the applier spent no time on it.

**Slow is relative.** A replica 80 ms away, or one with a wrong clock, would else log for ever. It is 200 ms over the least of the last few minutes.

**It paid at once.** The first runs on a thin link said `link 244 ms` once, at the job's start, and nothing after. That was
[most of its p99](191-a-thin-link-again.md), which we had put down to other things twice.

It cannot see a stall between a replica and its own client. If a meter reports a spike and the replica has logged none, look there.
