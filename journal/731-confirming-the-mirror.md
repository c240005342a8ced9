# A statement that reads tables and the catalog waits until the mirror is confirmed

- **Topic:** Security

[A policy went by a revoked privilege](bugs/policy-goes-by-a-revoked-privilege.md), because the stream marks only what replicas themselves
need: tables, views, functions and who may read those. A policy may read anything in the catalog.

| Option | Outcome |
|---|---|
| Mark every change of every catalog | Not built. `pgoutput` tells of none, so each of the poller's readings would scan `pg_description` and the like, on the path of every commit |
| Refuse a statement that reads both | It would refuse every function that looks at `pg_attribute` or `information_schema` beside a table |
| Start again until the mirror is as new as the snapshot | Each try has a later snapshot, so on a busy source none would pass |
| **Keep the snapshot, and hold the answer** | Chosen |

The decoder already compared a digest of all catalog rows about once in a second. It now notes the end of the WAL before each digest or reading,
and commits that place once the mirror is known to be whole. A report notes which relations of the mirror it reads, its functions too. Before any row or error leaves,
it waits until that place has passed its snapshot. If the columns that it has read, or the grants of the objects that it has asked about, are others by then, it starts again.

After `WAIT FOR LSN`, any report that reads the mirror waits in the same way, for that position. A kept copy's operator never waits.

The wait is in the report's stream, and holds no thread. A call can be folded while its query is bound, where blocking would hold other sessions up.

A `REVOKE` that has returned is visible to any digest that begins after a later commit's record. So the order of two commits is kept whenever one was made after the other had returned.

Names, `SELECT` on replicated tables and `USAGE` on schemas are marked, and need no wait. The first digest after a reading no longer waits for that reading's rest, which could be 30 s.

**Not done this way:** the right to log in, login triggers, and `max_staleness`. Each login, or each query of the catalog, would wait a second. A late
`NOLOGIN` admits a session that could have begun a moment earlier on the source, and stayed there. Carrying those with the rights has not been tried.
