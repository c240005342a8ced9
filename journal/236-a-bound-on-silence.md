# A bound on how long a replica answers with no word of its source

- **Topic:** Behind PostgreSQL

**The problem.** A source that is restored while the decoder is down loses commits that replicas go on showing, with no end.
[No protocol closes that window](bugs/documented-lost-commits-after-restore.md), but a lease can bound it.

## What the lease rests on

| Option | Why or why not |
|---|---|
| A default `max_staleness` | It exists, but refuses for mere lag: in a long copy, on a thin link, with a full disk. Every replica would leave service together, with right answers |
| The age of the last heartbeat | The same, and it compares two machines' clocks |
| Each replica asks the source | It needs credentials and a route on every replica |
| **A vouch in the progress reports** | Chosen. It needs no slot and no frame, and reports already flow in all those states |

These were weighed on paper; only the last was built. Five minutes outlasts an ordinary failover. Thirty seconds would let
whoever restores wait the window out, but would turn many failovers into outages of every replica.

## Wrong guesses

- *An age is enough.* It is not. A report that has lain in the socket of a suspended machine would pass for news, and two
  replicas that watch each other would gain the link's delay with each exchange. Counting from the start of the watch mends both,
  but lets two clocks' rates drift apart for months. So a report names the last ping that its sender had, and the watcher
  counts from when it sent that. The pings were there already. The price is up to a second of age for each hop.
- *The decoder's tip is enough to say what is vouched for.* A replica that is a session behind cannot compare that with its own,
  and lag must not count. So the vouch has the last 32 terms, less those from before a withdrawal.
- *Each place that judges the source can vouch.* There are several, and pauses of up to ten minutes between them. One task
  now looks by itself whenever the vouch is 3 s old. A running session's probes keep it from ever doing so. It withdraws nothing:
  a withdrawal of a term that goes on would never end.

## What is not vouched for

A decoder that has lost its stream, and cannot begin another, has nothing to hold the source against. While no host of the URL
is the primary, a standby's word is not taken, since the primary may be the one that is being restored.
