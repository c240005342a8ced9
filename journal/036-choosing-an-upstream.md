# When to leave an upstream, and when to return

- **Topic:** Regions

**Problem.** The other replicas' lag must stay under 2 s when a node loses power. A replica used to leave after 1.5 s
without a heartbeat. At a round trip of 140 ms a new connection with TLS takes 0.42 s more, and TCP must then reach its
speed: over 2 s by arithmetic. It also never returned, and while the primary was down every replica went round its list.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| The same rule at 0.4 s | Silence cannot tell a dead upstream from a dead primary, nor from a lead that is changing decoders. Every replica of a region would run to the decoders |
| Ask the others once it is quiet | Adds a second 0.42 s of handshakes |
| Take the commit lane from two upstreams | No gap at all, but two copies on the long link |
| Watch all of them, all the time | Chosen. Ten small messages a second, and a thread on the upstream, for each entry of a list |

**Choice.** A pulse says how far the upstream is on each lane, and through which replicas it gets the stream. An upstream is
judged only against the others, by positions and our own clock, and left only for a better one. That one rule covers a dead
primary (nobody is ahead), a distant upstream, and loops (our own mark is in its route), which had a probe of their own.
A replica that is taking in all it gets is not left for being behind, since a second copy would only slow the link.

Returning over a long link would cost the same handshakes, so the old commit lane runs on for 3 s, and each record is taken
from the first to bring it. The bulk lane does not overlap: two feeds that skip different cuts were not worth the risk.
So a return also waits until the upstream's spools are as complete as ours, measured at the primary's list of open
transactions, once a second.

**Simulated**, four replicas 140 ms from the decoders, heartbeats only, with no TLS and no slow start. Lag is by the
newest heartbeat, so it reads up to 0.13 s when all is well.

| | Worst lag of the others, 6 runs | Copies into the region |
|---|---|---|
| The decoder is paused or loses power | 0.77 to 0.85 s | 1 |
| The lead | 0.77 to 0.85 s | 1 |
| Another replica | 0.13 s | 1 |
| They return to the decoder or the lead | 0.13 s | 2 while the lead catches up, and for 8 or 9 s more |

**Real processes**, `scripts/regions.sh`: twelve replicas on one crowded machine, with no delay between them, a job open
throughout. Two runs, both checked and verified. The bench's worst lag was 470 ms at 2,000 transactions a second, and 529 ms at
5,000. In the second, sampled lag on the other replicas was 551 and 530 ms for a paused decoder and lead, and 192 and 97 ms
for killed ones. All were back on their upstreams within 11 s of the node's return.

**What went wrong.** One simulated seed in 12,000 failed. Four replicas that listed each other were all too far behind, and
one after another waited 30 s for a neighbour, because an idle upstream had counted as serving them. The wait is now 10 s
after a time with nothing to get. The seed's run had changed by then, so a unit test holds that, and not the seed.

**Still weak.** After a change the bulk lane starts from a small window, so a job that commits just then waits for its
backlog. A replica whose disk is slow, but whose backlog is not yet full, keeps its followers. An upstream that stalls for
0.4 s is left: that happened 10 times among 200 replicas on 32 cores at a load of up to 400.
