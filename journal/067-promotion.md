# One procedure for a start, a return and a promotion

- **Topic:** Losing the primary
- **Superseded:** By [Raft](101-raft-over-the-wal.md). This protocol's code is gone.

**Problem.** A primary with an empty disk must act as a replica, a replica must become a primary, and a deposed primary a
replica; yet neither crate should know of the other, and the simulator must run whatever does.

**Choice.** The crate `member` owns the ports and a *claim*. With a claim it fences the decoders, runs as a replica while
one is ahead, and begins an epoch. `freshet promote` only hands over a later claim. The open store passes from role to role,
so reports that are running go on, and a primary that is deposed while it runs needs no seed: its store holds only what was
durable. One that is restarted has replayed its whole WAL, and often does.

Set aside: restarting the SQL server at each change of role. It is safe by construction, but drops every report. Instead
the member remembers which positions a deposed primary left in doubt, and never calls them durable.

A decoder has no store, so a primary with an empty disk gets a seed from a replica, through a decoder, which remembers who
has followed it.

**What the simulator found**, within the first 3,000 seeds that lose primaries:

| Symptom | Cause | Fix |
|---|---|---|
| Replicas never caught up after a promotion | Their only upstream was now the primary, which has no stream | A promoted node relays their lanes to a decoder |
| A replica was current but never ready | The relay outlived its primary, which then followed the node that it relayed to | The relay ends with the role |
| A run never ended | A deposed primary's open transaction spun on a row version that the replica had staged in the same store | A statement fails once the primary's tasks have ended |
| A REPEATABLE READ writer lost its own rows | It kept its snapshot, and the next epoch aborted it | The same, for a kept snapshot |
| Seeds left on disk | Only opening a store removed them, and a handed-over store is open | They go with the WAL |

No seed lost an acknowledged commit, or showed one that then vanished.
That could mean that the checks are blind, so three bugs were planted, one at a time:

| Planted | Caught by seed | As |
|---|---|---|
| A commit is durable once it is on the primary's disk | 2 | a deposed primary acknowledged a commit that the next epoch lacks |
| A claimant gets level with the decoder that is furthest behind | 24 | an acknowledged commit was lost |
| A follower goes on from past the end of an epoch | 385 | a node showed a write that never committed |
