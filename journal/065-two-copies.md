# Two copies of each commit

- **Topic:** Losing the primary
- **Superseded:** By [Raft](101-raft-over-the-wal.md). This protocol's code is gone.

**Problem.** A commit on one disk is lost with that disk, and replicas, which sync in the background, are no help.

**Choice.** The second copy is a decoder's commit log, which the decoder syncs anyway before it forwards anything. The
primary keeps two positions. `synced` is what decoders may read. `durable` is the best confirmation from a fenced decoder,
and replies, the store, readers and seeds all wait for it. The WAL writer does not: it syncs the next group meanwhile.

A decoder confirms after one sync, with one message, before it wakes its followers. It now writes a frame even for a
stretch that holds only runs of large transactions. Confirming those without a sync would be safe for clients, but a seed
could then stand past the end of every commit log, and be thrown away after a promotion.

Three things were not in the design, and came from asking what a deposed primary can still do.

- **A decoder that is not counted gets only what is durable.** One that is not in `--decoders` is never fenced, so it could
  show its replicas a commit that the next primary lacks.
- **The primary gives its position only after a fresh confirmation.** A wiped decoder dials its `--source`, which may be a
  deposed primary. A starting replica would take that one's stale position as its target, and go back in time.
- **A fence stands only after two rounds that meet the same processes.** With one round, a decoder could be fenced, be
  wiped, and confirm the old primary again before the other decoder had been fenced.

**A starting primary waits for every decoder.** It cannot tell that its own disk is old, and the decoder that is away may
be the only one that knows. A running primary needs only one. The price is in the same coin: while one decoder is down,
the other's restart stops commits, because nobody can vouch that it still has the newest fence.

**Cost.** One short night each, offered 40,000 a second, with every node on one disk of a 32-core machine at a load average
of 112: 38,737 a second with two copies, and 39,746 with one. The p99 of an order was over a second in both, so this shows
only that nothing collapses. The real cost needs a quiet machine.
