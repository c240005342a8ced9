# When more than one disk is lost

- **Topic:** Losing the primary
- **Superseded:** By [Raft](101-raft-over-the-wal.md). This protocol's code is gone.

**Problem.** Two copies survive the loss of one. But a review of failover found three ways in which a second loss made
Freshet drop commits *that some disk still held*, or acknowledge one that had a single copy. The simulator had met none of
them, because its operator allows one loss at a time. Each now has a story in `sim/tests/sim/copies.rs` or
`e2e/succession.rs`.

## An emptied decoder confirmed a job whose first rows it lacked

It starts where the WAL does, and the job may be older than that.

| Option | Why not |
|---|---|
| Keep the WAL back to the oldest open transaction | An hour's job would pin an hour of every other commit too, far past `--retain` |
| Fail the job at COMMIT | Throws away an hour's work, though the replicas nearly always have those rows |
| The decoder stops at that commit | With the other decoder confirming, it would be stuck for no reason, and useless when needed |

**Choice.** The decoder asks its followers to vouch for the missing part, and until one has, it names that commit as an
exception in its confirmations. The primary ignores an exception that is durable already. A healthy decoder pays one look
at an empty map.

## A deposed primary returned once all its decoders were emptied

No protocol survives all of its voters forgetting. The first answer was a flag on `promote` by which the operator swore
that the old primary was gone; that protected only a sole decoder, and only by refusing.

Asking every replica would be safe, but one dead replica would then keep a primary from starting. Demanding an operator
whenever all decoders are empty would turn an ordinary repair into an outage.

**Choice.** Listen to whoever is there. Decoders that have all just started count only after a second, in which a running
successor fences them. And they report the furthest replica that has called; a primary that is behind it waits, and says
whom to promote. This also saves the replicas when the primary's disk is old *and* the decoders' are empty. The price is
that second, whenever a sole decoder or a whole cluster restarts. It has since become three ([78](078-attacking-failover.md)).

A tempting extra was to let a later owner's fence replace a higher epoch of an earlier owner. That is unsafe: both could
then write the same positions. Instead the doubts come before the first fence is offered.

## A folder whose epoch reached nobody overruled a later one

This is the eighth figure of the Raft paper: old records that a later leader has spread can still be overwritten. Raft
does not count them until a record of the new term follows. We cannot hold them back, since a claimant gets level by
reading exactly those.

**Choice.** A folder remembers the positions that its epochs jumped over. If the furthest decoder stands inside one, there
are two histories, and clients may have seen either. So the primary waits for a person. Yielding by itself was rejected:
the same picture arises when a decoder that was declared lost comes back, and then the primary's history is the one to keep.
