# The promises, as they stood at `f6fbb40`

- **Topic:** Testing

Someone who had written none of the code listed what Freshet's aims and its documents promised at that commit. **The lists do not
change when the documents do,** so that a weaker sentence cannot pass for a fix. [Journal 211](211-promises-checked.md) holds the code against them.

"Aims" is what Freshet was built to do. "Guarantee 3" is that section of [guarantees.md](../docs/guarantees.md), and the other sources are pages
of `docs/`, all as they then were. So are the limits: **Weakens** marks one that took back part of an aim or of guarantee 8, and **Wrong** one that admitted a wrong answer.

## Behind Freshet's own primary

B1 to B12 come from the aims, and G1 to G30 from the documents.

| Id | Promise | Source | Limit in the documents |
|---|---|---|---|
| B1 | No replica shows a change of an open or aborted transaction, or of a rolled-back savepoint. | aims; guarantee 1 | None. |
| B2 | A snapshot shows each committed transaction, DDL included, whole or not at all. | aims; guarantee 1 | One statement, or one REPEATABLE READ transaction. |
| B3 | Every snapshot is the primary's state after a prefix of one commit order, and no commit shown is taken back. | aims; guarantee 2 | **Weakens:** After a fork a running replica shows lost commits until it learns of it. |
| B4 | Every acknowledged commit appears on every replica once that is reachable, exactly once. | aims; guarantee 3 | An unanswered COMMIT is on all nodes or none. **Weakens:** A replica past a fork stops until a person empties it. |
| B5 | When healthy, a commit is visible within 10 s, plus the time to apply its own spooled changes. | aims; guarantee 4 | Links, disks and cores must carry the rate. **Weakens:** "Not healthy" covers a refetch, and lasts until the transactions end that were open when a node filled itself. **Weakens:** With `--apply at-commit` later commits wait too. |
| B6 | An open large transaction delays no commit made before its own. | aims; guarantee 4 | Row locks wait. |
| B7 | Decoder and apply memory stay under budget, with 300 large transactions in 256 MB too; pressure causes lag, never divergence. | aims; guarantee 5 | **Weakens:** Huge computed values, wide rows and stalled clients' batches are not counted; the shares were never all full at once. |
| B8 | Rolling back a savepoint does not rewrite a spool. | aims | None. |
| B9 | A replica that restarts in mid-stream neither loses chunks nor applies them twice. | aims | Away for more than `--retain`, it copies a store. |
| B10 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | aims; guarantees.md | **Weakens:** A leader's reads and `max_staleness` need a running monotonic clock. |
| B11 | A node that comes back with an old or empty disk catches up before it votes or answers. | aims; guarantee 6 | **Weakens:** Not a lone voter. **Weakens:** One bad voter disk at a time, of five too; a removed voter left running counts. **Weakens:** Not with `--trust-disk`, nor on a once-lone disk with no `--voters`. |
| B12 | Data that was confirmed as saved is never lost, even if all voters lose power. | aims; guarantee 3 | Disks honour fsync. **Weakens:** One voter, the default, loses commits with its disk, or with damage to its last sync. **Weakens:** So do two bad disks, and `restore`. |
| G1 | No node shows less than it has shown, across restarts too. | guarantee 6 | A fork; a client that moves between nodes. |
| G2 | A replica or voter that starts answers `57P03` until it has every commit acknowledged before that start. | guarantee 6 | So it is silent while the primary is away. |
| G3 | A node that takes writes shows every commit acknowledged so far. | guarantee 6 | Its monotonic clock runs. |
| G4 | Under `max_staleness`, a query on a replica or voter sees every commit acknowledged that long before, or fails with `57P03`. | sql.md; guarantee 6 | Under REPEATABLE READ it bounds the node, not the snapshot. |
| G5 | After `WAIT FOR LSN` succeeds for a position taken after COMMIT, the session sees that commit. | sql.md; guarantee 2 | Positions alone are compared after a fork. |
| G6 | A REPEATABLE READ snapshot or a cursor keeps its answers, through jobs, TRUNCATE and DROP. | sql.md | None. |
| G7 | The primary is a correct transactional store: row counts, savepoints and row locks are PostgreSQL's, and no update is lost. | sql.md | The listed differences. |
| G8 | Every node's peak resident memory is under `--memory`, plus `--query-memory` on a replica. | guarantee 5 | As B7; connections before login. |
| G9 | No node stops or panics by itself under these faults. | guarantees.md | A failed fsync; a lone voter's damage; a fork. |
| G10 | When faults end, every node is healthy again and writes resume, with no person involved. | README; guarantees.md | All voters must be back. A founder's disk lost before anyone copied it needs a person. |
| G11 | When the leader is killed, paused, cut off or without power another is elected, and losing a follower, decoder or replica stops no commit. | guarantees.md, "voter is lost" | While one of three is down, restarting another stops writes. |
| G12 | A leader cut off from the other voters acknowledges nothing, and stops calling itself read-write within 2 s. | same | None. |
| G13 | A change of leader makes no replica take a base backup. | same | None. |
| G14 | A replica that loses its upstream turns to the next (0.45 s), and a decoder to another voter (0.5 s). | guarantees.md, "upstream is lost" | A large commit just then is late. |
| G15 | No damaged row is served (`XX001` at worst), and a decoder, a replica or one voter of several mends itself. | guarantees.md, "disk misbehaves" | Found only when read. |
| G16 | On a full disk a leader hands over or refuses with `53100`, reads go on, and all carry on with no restart once there is room. | same; running.md | Followers may need a base backup. |
| G17 | `freshet voters add`, `remove` and `lead` work under load, and are harmless to repeat. | running.md | A removal needs a majority of those that remain. |
| G18 | `freshet verify` compares replicas with the primary at one commit under load, and fails if they differ or cannot be compared. | guarantees.md; `--help` | None. |
| G19 | A healthy node answers queries: `/health` is 200 only then, and a valid statement gets no internal error. | monitoring.md | `53200` and `53300` past the budget. |
| G20 | A node that holds commits past a fork stops within about 2 s and deletes nothing; no node mixes two histories. | guarantees.md, "log forks" | 1,024 terms are remembered. |
| G21 | `freshet restore` makes a primary with all that the survivor had shown, and only reads its directory. | running.md | Less half a second after a power cut. |
| G22 | A dead replica fills nobody's disk: logs and finished spools keep to `--retain`. | guarantee 5 | Open spools are not capped. |
| G23 | A replica's old store is deleted only once the new one is whole. | guarantees.md, "upstream is lost" | Unless it is damaged. |
| G24 | A failed fsync stops the node, and is never retried. | guarantees.md, "disk misbehaves" | None. |
| G25 | A rolling restart shows to writers only at the leader's turn. | running.md | Wait for `/health` between nodes. |
| G26 | A write on a replica is `25006`. | sql.md | None. |
| G27 | `status` names the leader, what one more loss would do, and why a node lags; `/leader` is 200 only on the leader. | monitoring.md | A few seconds old. |
| G28 | Beyond loopback a node needs `--credentials` or `--insecure`; with credentials SQL needs TLS and SCRAM, and peers a certificate. | security.md | No revocation; HTTP is open. |
| G29 | A read-only user writes nothing, and one held to `--tables` reads no other. | security.md | The catalog is open; open sessions go on. |
| G30 | HTTP changes nothing and shows no rows; SQL reaches no file; half-open connections displace no session. | security.md | None. |

## Behind PostgreSQL

Each holds for `--read pgoutput` and `--read wal` alike, unless it says otherwise.

| Id | Promise | Source | Limits that the documents attach |
|---|---|---|---|
| P1 | A replica never shows a change of an open, merely prepared or aborted transaction, or one rolled back to a savepoint. | aims, guarantee 1 | |
| P2 | In one snapshot, every table holds exactly what the commits shown leave in it: each transaction whole, and once. This covers TOAST, key changes, keyless tables and partitions. | aims, guarantee 1, guarantee 3, postgres-rows | Under READ COMMITTED, per statement. |
| P3 | The commits shown are a prefix of the source's, in WAL order, and all replicas agree on that order. | aims, guarantee 2 | The source's own clients may see concurrent commits in another order. |
| P4 | A replica never shows a commit that a crash of the source, or a failover with `synchronized_standby_slots`, takes back. | aims, guarantee 2, postgres-failover | |
| P5 | If the source loses commits (restore, or failover to a lagging standby), replicas refuse from the moment that a decoder connects to it, and then follow the new history. | guarantee 7, postgres, postgres-failover | **Wrong:** until then they show the lost commits. "Within a few seconds" if the decoder's disk went too. |
| P6 | Every commit that the source keeps reaches every replica once faults end, with no help from a person, whatever disk a decoder or replica returns with. | aims, guarantee 3 | **Weakens:** a table with no replica identity, row security, a row over 16 MB, or (wal) an unknown type is set aside. A bad byte in a name stops the decoder. Unlogged tables, sequences and materialized views are not replicated. |
| P7 | When healthy, a commit is visible within 10 s, plus the time to apply its own spooled changes. | aims, guarantee 4 | **Weakens:** pgoutput's sender manages some 100,000 rows a second. A table that is being copied is not visible at all. |
| P8 | A large transaction that is still open delays no other commit. | aims, guarantee 4 | **Weakens:** after a reconnect or takeover everything waits while open jobs are sent again (wal: only after the job's commit). A first copy waits for open jobs, a table's copy for its writers. After a sender failure jobs are not streamed. |
| P9 | A node's peak resident memory stays under `--memory`, plus `--query-memory` on a replica. | aims, guarantee 5 | **Weakens:** computed values of many megabytes, and some wide rows, are not counted. |
| P10 | A replica never shows less than it has shown; after a start with any disk it refuses until it has every commit acknowledged before that start. | guarantee 6 | Not when the source itself went back. |
| P11 | After `WAIT FOR LSN x` succeeds, or `pg_last_wal_replay_lsn()` reaches x, the replica shows every commit up to x. | guarantee 2, postgres | **Wrong:** across a fork it compares positions alone. |
| P12 | Under `max_staleness = s`, a query sees every commit acknowledged s before it began, or fails with 57P03. | guarantee 6, sql | From a standby, its own lag comes on top. |
| P13 | Through migrations, a table or view has the source's columns, types and rows at the commit shown, or the query is refused. | guarantee 7, postgres, tools | **Wrong:** see P14. |
| P14 | A name means what it meant on the source at the commit shown: what existed is not called missing, and a namesake is not read instead. | guarantee 7 | **Wrong:** a table, view, cast or overload made and dropped between two readings of the catalog is never seen. |
| P15 | A read fails only with 0A000, 55000, 55006, 40001 or 57P03 (or for memory), and waits at most ten seconds for a table. | guarantee 7, postgres | XX001 for a damaged file. |
| P16 | One table's trouble stops no other, and a table returns to streaming by itself. | postgres | After a reconnect a parent is "altering" until the stream has caught up. |
| P17 | All tables are copied again only if the slot or publication is lost, the source lost commits or failed over without the slot, the only decoder lost its disk, or no replica could give a base backup for ten seconds. | postgres | postgres-rows adds: the sender failing three times, a change over 1 GB, EUC. postgres-wal adds `ALTER DATABASE SET TABLESPACE`. |
| P18 | Freshet makes no statement on the source fail, and is never part of a deadlock. | guarantee 8 | **Weakens** (pgoutput): `SET UNLOGGED`, and updates once a published table loses its identity, fail. |
| P19 | No statement on the source waits long for Freshet's locks: 100 ms, or a second if the decoder is paused or cut off. | guarantee 8, postgres | `CREATE INDEX CONCURRENTLY` waits for a copy's snapshot. |
| P20 | While a decoder runs, its slot holds no more WAL than `--max-source-wal`, and moves on while tables are idle. | guarantee 8, postgres | A decoder that is down caps nothing. |
| P21 | No node exits, panics or stops for good by itself: "a fault may cost time, never a right answer". | aims, guarantees | A failed `fsync`, or (wal) an unknown record, stops it. |
| P22 | With two decoders, the standby takes over at once after a kill, and 3 s after a pause or cut, with no copy; either may return with any disk. | postgres-failover | 30 s and a copy if the active one is lost while the standby is behind. A decoder paused before it streams keeps the slot. |
| P23 | The decoder follows a promoted standby, never returns to an earlier timeline, and with failover slots (17+) or `--read wal` copies nothing. | postgres-failover, postgres-wal | Needs `synchronized_standby_slots`. |
| P24 | The migrations listed as costing "nothing" cause no copy of their table. | postgres, postgres-wal | Many exceptions, and more while the decoder is down. |
| P25 | System tables on a replica are one snapshot of the source's, never older than the tables and views that the statement sees. | tools | **Wrong:** comments, indexes and grants may be seconds late. |
| P26 | A column has the source's type or is opaque, and a query gives the source's answer or 0A000. | guarantee 7, types | **Wrong:** plan-dependent answers may differ; equal values that look different may be shown either way. |
| P27 | Text order, case and time zones are the source's, or the query is refused. | locales | **Wrong** by choice with `--collation-stand-in`. |
| P28 | Excluded tables and columns reach no replica and no file. | postgres-rows | `users.password` does not cover `users_new` before a swap. Names and defaults do reach replicas. |
| P29 | Another server at the source's address is refused. | postgres | |
| P30 | `freshet verify` compares replicas with the source while writes go on, and names the tables that differ. | postgres | It skips tables that are not streaming. |
