# Three last corners behind PostgreSQL

- **Topic:** Behind PostgreSQL

The docs admitted three wrong answers. Only the chosen options were built; the others failed on paper.

## A restored source, and a decoder that has lost its disk

Positions come from the source's WAL ([journal 30](030-positions-behind-postgresql.md)), so a restore gives them out again. A replica that
was ahead waited for the decoder to reach it, showed the lost rows meanwhile, and could then go on from the middle of another history.

| Option | Why not |
|---|---|
| The decoder jumps past any replica that calls | It may have passed that position before the replica calls. |
| A random id for each slot or first copy | A decoder on an old disk, beside a source of the same day, makes neither. |

**Choice.** Each session begins a term with a random id, as a leader of our own primary does. Tips are then compared on every lane, between
replicas and between partners, by code that was there already. One thing differs. A replica that holds what our own primary has lost stops and
keeps it. Behind PostgreSQL it fills itself again, since an ordinary takeover can also leave it with a tail that the stream goes on without.

## DDL that is slow to show

A transaction that changes only the schema is not sent, so only a reading of the catalog tells of it. While it waited for a synchronous standby,
readings missed it and the source position passed its commit.

A position *beyond* the one that the client noted rests on a reading from after the client noted it. So only equality is in doubt.

| Option | Why not |
|---|---|
| Hold the position back while any transaction with DDL is open | No lock marks all DDL, and a long migration would stop every wait. |
| Look for sessions that wait in `SyncRep` | It takes a privilege, and that is not the only way to be slow. |
| Report one less, and push the WAL while any transaction is open | One idle transaction would cost the source twenty commits a second. |

**Choice.** At equality the replica asks the decoder for its position, as for `max_staleness`. That had the same hole, so a probe now
carries its snapshot, and counts only once a reading has seen as much. The price is a round trip, a probe and a reading, only when the WAL stands still.

On the way we found that `wait_for_lsn` compared a held snapshot's own position with the source's, and so never noticed that it was too old.
A held snapshot at exactly the position is in the same doubt, and passes only if the replica has applied nothing since.

## `regclass` in a subquery

It became text at the first select list. A type of its own would be right, but oids on a replica are not the source's, so its order would
still differ. Now it is a name only where it goes straight to the client. Under `IN` and `EXISTS` it stays a number, and elsewhere it is refused.
