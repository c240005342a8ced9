# The slot outruns an open transaction

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [741](741-a-job-costs-only-its-own-tables.md), which waits for syncs, and copies only a job's own tables.

This changes "the slot still holds each job's WAL from its start" in [330](330-jobs-that-resume.md).

## The problem

A physical slot stayed where the oldest open transaction began. With `max_slot_wal_keep_size` at 64 MB, one open `INSERT` of one row
lost the slot, though the decoder kept up throughout. The fresh copy then waited for that same transaction, and no commit showed.

## When the slot moves

| Option | Verdict |
|---|---|
| Always, to each job's last bookmark | Bookmarks are lost by an upgrade, a deep rollback, or a table's copy. Each would then cost a copy, where today it costs a second reading |
| **Only for a transaction that holds half of the cap** | Chosen. Below that nothing changes. Above it the slot was about to be lost anyway |

The cap is the lesser of the server's and `--max-source-wal`, and is read once a second. From a quarter of it a transaction gets a spool
and bookmarks, however small it is. Rounds then come every eighth. The slot follows the last bookmark but one. To wait for a sync of the spool on
both decoders would be exact, but needs a protocol, and a lost bookmark must be survived in any case.

## If the bookmark is lost

A session that begins amid a transaction cannot tell that from the WAL. So the stream lists each outrun transaction with its start, before
the slot moves. At the commit, a session that knows it only from a later place has all tables copied.

- **At the session's start** would be simpler, but the usual loss is by a restart of the source, which has aborted the transaction.
- **Only the tables that it wrote** would need those in the list too, at every round. That is the next step, if this ever proves common.
- **The latest outrun id in place of a list** would blame an older transaction that had yet to write.

The list is in the lineage, which a fresh copy replaces.

## Tested

`wal::replay::jobs_that_the_slot_outruns` restarts after every frame under a cap of 2,400 bytes. Every session either shows the source's
rows throughout, or asks for the fresh copy before the commit shows.

## Left

- A transaction that can have no bookmark still holds the slot: see the limits in 330.
- With `pgoutput` the server holds the slot at the oldest open transaction, and nothing here can move it.
