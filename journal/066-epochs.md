# Epochs are ranges of positions

- **Topic:** Losing the primary
- **Superseded:** By [Raft](101-raft-over-the-wal.md). This protocol's code is gone.

**Problem.** After a promotion, followers hold chunks, and sometimes commits, that the new primary has never seen. It must
not give their positions to other records, and a follower that holds such a commit must find out.

**First plan.** Every node keeps a list of epochs with their starts, exchanges it in each handshake, refuses an older one,
and drops its followers when it learns a newer. On paper that already had a deadlock: the decoder with the longest log may
be the one with the older list. It also needed a jump in positions, for the chunks.

**Choice.** Keep only the jump. Epoch n begins at position n/0, at every start and not only at promotions, since a primary
with an old disk can be level with a decoder's commit log and still behind its spools. Then:

- A position names one record for ever, and the higher of two positions is the newer log, like Raft's term and index.
- The epoch's first record names the end of the log before it. A follower between there and the record takes a seed, or
  refills. That is the whole check: no list, no change to the handshake, and nothing more in a replica's folder.
- The same record aborts every open transaction, so a promotion in the middle of a job makes no replica take a seed.

An epoch may outgrow its 4 GB; the next then skips numbers. A decoder that no primary has fenced refuses such a record
instead of refilling, because that primary has asked nobody whether its disk is old.

**A gap, since closed** ([09](009-more-than-one-lost-disk.md)). Suppose an epoch was begun but never confirmed, a later one sent out more of the older log and died before
its own first record left, and the first one's folder then returns as the owner. It has the higher position, and the
decoders' last commits are dropped. That takes the loss of two primaries' disks with no working primary between them.
