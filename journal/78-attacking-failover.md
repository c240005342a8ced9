# Four holes in failover, found by reading it

The simulator's operator never empties every decoder after a promotion, and its sessions set no `max_staleness`. Each of
these was first a story in `sim/tests/sim/succession.rs` that failed.

| Hole | Fix |
|---|---|
| A deposed primary that reached no decoder answered a session that had set `max_staleness`, however stale it was | It keeps the bound too |
| With every decoder emptied, the first primary fenced them before a successor 500 ms away had; both were then primaries | The hearing is 3 s, not 1 s |
| With its folder and every decoder emptied, `--init` made a new database, though a replica was calling with the old one | That replica is a witness too |
| A promotion on emptied decoders was dated from epoch 1, so an earlier heir that came back took over again | It is dated from the heir's own position too |

**Staleness on a primary.** The setting was documented as having no effect there. But a client with a list of hosts does not
know which role it has reached, and a deposed primary is the stalest node of all. The proof is the one that replicas already
ask for: a decoder confirms something that was logged after the question, so no successor had begun by then. A proof is kept
for as long as the bound, and commits pay nothing. Setting it aside was a lease renewed by every confirmation: a confirmation
says only that the primary was alone when that record was *logged*, which would put a clock reading on the path of a commit.

**The hearing.** One second had no slack. A successor pauses 0.4 s between rounds, needs three round trips with TLS, and may
have spent 1.5 s dialling a machine that was off. Waiting longer only for decoders with no fence was set aside, since a running
primary has offered its own by the time it looks, and an old disk forgets as much as an empty one. The price is 3 s without
commits when a sole decoder or a whole cluster restarts. It is still a bet on time, and no proof.

A new database does not wait for the hearing, or every first start would. So a primary that is emptied together with its
decoders, and starts together with them, can still make one. The replicas then refuse it, and keep their data.
