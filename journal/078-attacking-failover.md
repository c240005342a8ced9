# Five holes in failover

- **Topic:** Losing the primary
- **Superseded:** By [Raft](101-raft-over-the-wal.md). This protocol's code is gone.

The simulator's operator never empties every decoder after a promotion, never loses a primary while logs are being trimmed,
and sets no `max_staleness`. Four of these were found by reading, and the last by letting the operator do more. Each was
first a story in `sim/tests/sim/succession.rs` that failed.

| Hole | Fix |
|---|---|
| A deposed primary that reached no decoder answered a session that had set `max_staleness`, however stale it was | It keeps the bound too |
| With every decoder emptied, the first primary fenced them before a successor 500 ms away had; both were then primaries | The hearing is 3 s, not 1 s |
| With its folder and every decoder emptied, `--init` made a new database, though a replica was calling with the old one | That replica is a witness too |
| A promotion on emptied decoders was dated from epoch 1, so an earlier heir that came back took over again | It is dated from the heir's own position too |
| After the primary had died, a decoder trimmed the spool of its last job, because the only replica had paused or was slow; the acknowledged job was lost | A decoder trims nothing while its source is away, unless its disk is full |

**Staleness on a primary.** The setting was documented as having no effect there. But a client with a list of hosts does not
know which role it has reached, and a deposed primary is the stalest node of all. The proof is the one that replicas already
ask for: a decoder confirms something that was logged after the question, so no successor had begun by then. A proof is kept
for as long as the bound, and commits pay nothing. Setting it aside was a lease renewed by every confirmation: a confirmation
says only that the primary was alone when that record was *logged*, which would put a clock reading on the path of a commit.

**The hearing.** One second had no slack. A successor pauses 0.4 s between rounds, needs three round trips with TLS, and may
have spent 1.5 s dialling a machine that was off. Waiting longer only for decoders with no fence was set aside, since a running
primary has offered its own by the time it looks, and an old disk forgets as much as an empty one. The price is 3 s without
commits when a sole decoder or a whole cluster restarts. It is still a bet on time, and no proof.

A new database first waited for no hearing, since every first start would. With the operator allowed to empty every decoder,
3 seeds of 2,000 then made a second database. It now waits one second, and 3,000 such seeds pass. If nobody who knows better reaches a decoder in that
time, it still makes one; the replicas then refuse it, and keep their data.

**Still weak.** With the operator allowed to lose a primary under tight retention, 2 seeds of 2,000 ended with no store that
a decoder's logs could go on from, and after these fixes 5 of 3,000 still do. While the primary lives, a decoder trims to `--retain` whether or not any replica has what
goes. Keeping it all would let dead replicas fill its disk.
