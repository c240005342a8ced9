# Positions behind PostgreSQL

- **Topic:** Behind PostgreSQL

**Problem.** Every change needs a position of its own that never repeats, over reconnects, restarts, and a decoder whose disk
is lost or old. And a client wants to compare a replica with the source's `pg_current_wal_lsn()`.

| Option | Why not |
|---|---|
| The source's LSNs | Too few. Our positions count bytes of rows; a TOASTed value, a resent job and a copy have next to no WAL. |
| A counter in the decoder's folder | An old folder gives out the same positions again, and a replica that is ahead would skip commits unawares. |
| The wall clock, scaled | The same, once a clock steps back. |
| A counter on the source | It needs a table, and a privilege that a user of an existing publication need not have. |

None was built; each failed on paper.

**Choice.** Positions are our own, under a *lease*: each is below 4,096 times the source's flushed LSN when it leaves the
decoder. A session starts an epoch at that product, beyond all earlier ones, whatever its disk remembers. To get room it
commits a logical message, which needs no privilege: 32 kB of WAL buy 128 MB of positions. While the source writes, its own
WAL keeps far ahead. With the jump taken out, the test of old and empty disks fails: the replica never catches up.

The source's LSN travels as a *bookmark*, a small commit to one reserved row at the end of every frame. That one row is the
decoder's resume point, atomic with the data, and a replica's `pg_last_wal_replay_lsn()`. Seeds and relays carry it unasked.

**Freshness.** Twenty times a second the decoder asks the source how far its WAL is flushed. When the stream passes an answer,
it logs a heartbeat with the time of the question, so lag needs no clock but ours. A starting replica's target is the
decoder's position once it has passed a question asked after the replica's.

The flushed LSN can lie inside a record, at the end of a page, when a job pauses on an idle server. The sender cannot pass
that until the background writer next logs, up to 15 s later. The decoder commits an empty message when it sees this.

**Not covered.** A source put back to an earlier time while the decoder also loses its disk. [Journal 161](161-three-last-corners.md) has since covered it.
