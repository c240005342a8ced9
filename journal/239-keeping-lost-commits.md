# Keeping what may be the last copy of lost commits

- **Topic:** Behind PostgreSQL

**The problem.** After a lossy failover or a restore of PostgreSQL, replicas filled themselves again within seconds, and so deleted
the only copy of commits that had been acknowledged.

| Option | Why or why not |
|---|---|
| Stop and wait for a person, as behind the built-in primary | Every replica would be out of service after each failover that leaves no proof |
| Keep the commit log past the fork | Nobody knows where the fork is, `--retain` may have trimmed it, and changes are hard to read without their tables |
| Keep the old tables in the live store | Each reader, vacuum and base backup would have to know of them |
| **A checkpoint of the store, as a data directory of its own** | Chosen. It costs one flush and some hard links, and the replica's own SQL reads it |

Only the last was built. Rows go in three ways, and each keeps a copy first: a frame disowns them, a decoder overrules the
replica's history, or no upstream can continue the store. The last also happens to a replica that is merely far behind, so nothing is
kept if the upstream's [vouch](236-a-bound-on-silence.md) covers the store.

**A wrong guess:** that the copy could be made when the withdrawal is heard. A replica that lags has yet to apply the very commits
that were lost, and a withdrawal can be lifted again by a later proof. So the applier makes it just before the disowning records.

**Bounds.** The first design kept three. But a restart that leaves no proof makes a copy too, so three routine ones would have pushed
out a real loss with room to spare. Now room decides, and 64 only bounds the list. Copies go when the logs would begin to shrink.
The first design also removed them all where that could not help: a fresh copy is only links to the live store's files. So their own
bytes are counted first. There is no limit on their age: an alert asks a person to decide.
