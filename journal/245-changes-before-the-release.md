# Changes before the release

- **Topic:** Accounts

This was the changelog until 0.1.0 was released, as `1c593c10`.

The first version. Disk format 7, wire protocol 7. Directories and nodes of versions 1 to 6 are refused, and until the release
a later build may refuse version 7 in the same way.

The first five sections are for those who run an earlier build, and say what differs from `f6fbb40`, which had formats 4: [how to upgrade](#upgrading), what is [now refused](#now-refused),
what has [changed](#changed), what [the fixes cost](#what-the-fixes-cost), and what is [fixed](#fixed). Each bug has its story in [the journal](bugs/README.md), and those that are open are
among [the known issues](../docs/known-issues.md). From [Replication](#replication) on, it says what the first version has.

### Upgrading

No rolling restart will do, and no directory can be kept.

**Behind PostgreSQL,** all tables are copied again.

1. With `pgoutput`, the server must be at least 14.19, 15.14, 16.10 or 17.6. `--read wal` follows older ones too.
2. Stop every node, run `freshet source remove` with the decoder's flags, and empty the directories.
3. If you have installed `etc/withdraw-at-once.sql`, run the new one. It now covers every table that loses its replica identity, `SET UNLOGGED` and `SET EXPRESSION`.
4. Run `freshet source check`, and start the nodes. **Give the decoder all the `--exclude` and `--exclude-columns` that it had.**

**With Freshet's own primary,** no command carries the data over. Save each table with `COPY … TO` while the old build runs, make the tables and views in a new cluster, and load them.

### Now refused

**Sources and decoders**

- With `pgoutput`, PostgreSQL older than 14.19, 15.14, 16.10 or 17.6, whose senders lose changes or exhaust the server's memory.
- A slot that something else reads, or that the decoder cannot [prove is Freshet's](../docs/setup.md#prepare-the-source). With `--publication`, a cluster whose directories have all been emptied needs `source remove`.
- A publication that has the slot's name, and that Freshet did not make, unless it is given with `--publication`.
- A start or a takeover with flags that would send what has been kept off the replicas. [`--lift`](../docs/security.md#keeping-data-off-the-replicas) does that on purpose.
  A decoder that has lost its disk waits for a replica to say what was kept off, or for `source remove`.
- By `source check` and the first `cluster up`: a user, a database or a server that allows fewer than eight connections, or seven with `--read wal`, and a slot that a live cluster has.
  To check beside your own cluster, give `--running`.

**Tables that are set aside**

- The partitions and children of a table that has row security, unless you give `--ignore-row-security`.
- A table with a `regconfig` or a `regdictionary` in its key, or with one and no key. As with `regclass`, no such column can be shown.
- A table whose definition takes over 16 MB, or has a byte that is no character in a name. Each used to stop all tables.
- In `EUC_JP`, `EUC_TW` or `EUC_JIS_2004`, a table with [a code that would look like another](../docs/recover.md#a-table-is-set-aside) on a replica. Two keys used to become one.
- A table whose index has a function that needs the search path. It used to be copied again and again.
- A table that an event trigger keeps out of the publication, or whose owner has given up the right to read it.
- A table that cannot be read as its owner, if its index or statistics would have [another role's function run](bugs/planning-a-copy-runs-a-users-function.md) as the decoder's user. `source check` names it.

**Nodes and commands**

- A node or a local cluster that has had `--credentials` starts without them only with `--insecure`.
- `freshet verify` fails if it could not compare a table, and names that, unless it is given `--allow-skipped`.
- `freshet voters add` on a lone voter whose `--voters` does not name the newcomer. Once it has had company, that voter takes no part without a list.
- `freshet voters add` of a voter that has stopped for good, and `voters remove` of a member by another name than the group has for it.

**SQL that had given a wrong answer.** These are `0A000`, unless another code is given.

- `set_config` in a subquery, or [beside what its setting may change](../docs/functions.md). It came too late, or not at all.
- A write's subquery that names a column of the written row, even if a table in it has that name too. It stored that table's row.
- [A generated column](../docs/types.md#generated-columns) that a replica would compute, if it depends on its writer's settings, as a float cast to text and the zones `CST`, `EST` and `SAST` do.
  So is one that uses `tableoid`, a constant with a domain in it, or a type that has a cast of your own.
- Some functions of text beyond ASCII, [if the source's encoding is not UTF-8](../docs/locales.md).
- `==`, a string as a column's alias, a literal such as `mood 'sad'`, and a function of a row or a built-in type's name that [the source may mean otherwise](../docs/sql.md#statements).
- Without parentheses, `a LIKE ANY (b) || c` and `-+a ^ b`.
- `random()` on both sides of an `IN` list, or in a comparison of rows by their order.
- The groups of a pattern that has one under `{0}`, and [a few uses](../docs/types.md) of vectors, domains and arrays of names, and of infinite intervals behind PostgreSQL 16 or older.
- The merged column of an inner `USING` join, if its two values look different, and they are intervals or arrays, or one comes out of an array of a domain.
- A view or a default in which `IN` or `BETWEEN` compares one literal with both a time and text, unless it is written as it would be stored.
- A portal with `FOR UPDATE` whose table its own transaction has emptied or copied between Bind and Execute.
- `pg_get_partition_constraintdef` on a replica, beneath a partition key that calls a function of your own.
- `'Jan 5 2024 03:00 PM-05'`, in which PostgreSQL takes `PM-05` for a zone (`22007`).
- In `COPY`, a stray `\.` or a last backslash (`22P04`). They changed a value, or dropped the later rows of CSV.
- Under `REPEATABLE READ`, reading or updating a table after adding its primary key, if others have changed it since the snapshot (`40001`).
- As in PostgreSQL: a `U&'…'` literal with a zero byte, `ALTER TABLE` of a view, and `id = ANY (ARRAY['1'])` of an integer.

**SQL that had taken a node's memory or a processor.** [The limits](../docs/sql.md#limits) have the figures.

- With `53200`, once they no longer fit: savepoints, a write's large subqueries, long results of windows, writes that wait for a lock with rows in hand, and answers and cursors that have filled their files too.
- With `53200`, behind PostgreSQL: a row that has grown beyond 16 MB a column at a time, until it is shortened.
- With `54000`: a computed array of over 2,097,152 elements, and a `FETCH` that leaves over 64 MB beyond its portal's row limit. With `0A000`: a template of over 64 KiB for `to_char` and its kin.
- With `54001`: scalar subqueries nested more than about 15 deep, `position` nested about 13 deep, over 1,000 levels of operators through all of a query's views, a path over 200 levels into a `json`,
  and a chain of `INTERSECT`s or `EXCEPT`s that takes a query past its 500 tables and subqueries.

### Changed

- The decoder's publication has the slot's name with a random ending.
- With `--read wal`, the slot is named as `freshet_sel_5`, and not `freshet_wal_5`, while anything is kept off the replicas.
- The decoder's sender has no `flush_lsn` in `pg_stat_replication`, so that it is never chosen as a synchronous standby. Watch `replay_lsn`, or the slot.
- The decoder leaves [landmarks](../docs/recover.md#the-source-was-restored) on the source, logs in anew every second, and may read one record of the physical WAL with `pgoutput` too.
  After a failover it also calls the old primary's address, to drop its slot there.
- To copy a table whose owner lacks its own rights, the decoder makes a temporary procedure, which event triggers see. `source check` names the roles that could still have code run as the decoder's user.
- `sslmode=prefer` and `channel_binding=require` mean what they do in psql.
- A standby decoder with other flags or fewer rights than its partner fails `/health`. So does a follower that cannot write its WAL, which no longer counts as a spare voter.
- A restored voter goes on at least 4 TB further, and `WAIT FOR LSN` refuses a position that a restore has leapt over, with `55000`.
- Answers that wait for their clients, and input that waits for a lock, go to files in `spill/` when memory is short.
- With less than 128MB, a decoder of PostgreSQL starts its program again, in the same process, to set `MALLOC_CONF`.
- A binary that is built with glibc 2.36 or later needs that, and keeps 7 MB less resident.

### What the fixes cost

**Behind PostgreSQL**

- Replicas [pass over](../docs/migrations.md#lag-around-ddl) the commits of any time in which the catalog may have changed unseen. Commits near DDL, `ANALYZE` or a temporary table show some tens of milliseconds later.
  After a restart or a reconnect of the decoder, no table shows anything new until that has caught up.
- A source that [cannot prove](../docs/recover.md#the-source-was-restored) that it has lost nothing counts as restored: replicas refuse until all tables have been copied. **Set `wal_keep_size` on each server,** and if the source is a standby, name its primary in the URL too.
  Replicas also refuse, and delete nothing, while no session with a restarted source succeeds and nothing else gives proof, or while the URL's only address leads to a standby that is behind them.
- All tables are also copied at every change of timeline before PostgreSQL 16 with `pgoutput`, and when a standby that is the source is promoted with no sender free.
- Before PostgreSQL 17, a sender that reads a job of very many savepoints again may take up to 1 GB of the source's memory. If that is not enough, all tables are copied.
- A change of `lc_monetary` has the tables with `money` copied. So has the first rewrite of a table that was given a column with a default of over 20 bytes.
- The decoder needs nine connections, where it needed eight. A landmark takes 21 transaction ids, and about ten of them count as rollbacks.
- While `synchronous_standby_names` has `*` or `freshet`, the decoder hangs up and replicas stand still. That used to be checked only as it connected.
- A decoder that has emptied its stream waits 30 s for a silent partner, even if the slot is gone. One that is paused for 6 s in a copy of all tables loses that to its standby.
- A view waits for the next mirror of the catalog after a column of one of its tables is added, dropped or renamed. A statement that joins the catalog with a table may get `55006` beside a long run of migrations.
- To go back to an earlier timeline on purpose, the replicas must be emptied as well as the decoders. After a standby was promoted by mistake, the decoder needs a restart.
- A table's copy beside overlapping loaders takes up to three of their transactions longer. One that waits for a lock gives way to `CREATE INDEX CONCURRENTLY`, and begins again.
  `freshet verify` gives up there, and on a table whose composite type is altered meanwhile.
- With `--read wal`, commits wait for an old job to be read again after a reconnect, if nothing had committed since it began, and it is prepared or has ended.

**With Freshet's own primary**

- A lone voter syncs twice for each group of commits. On a busy machine one client made 450 commits a second, where it had made 740.
  On an idle one, 64 clients made 31% fewer. Three voters made about 6% fewer, flat out: see [all the runs](220-what-the-fixes-cost.md).
- A voter that finds no leader at its start listens for its decoders: for 0.4 s if one calls, and else for 2 s. Once a follower shows that its disk is behind, it stops, with its group, until [a person acts](../docs/primary.md#a-voter-is-lost).
  A stray follower of a restored copy can stop a lone voter too, or a majority that is starting.
- Growing from one voter takes a restart of it. After a group has shrunk to one, that voter waits at its next start until its `--voters` is shortened.
- Voters have twice as many connections to each other. While their `--election-timeout`s differ, an election after a start waits for the longest.
- Sessions that take turns on a row which nobody changes wait for each other's syncs, as in PostgreSQL.
- 80 MB of a primary's `--memory` are set aside for the program itself, so its store has less. Crowds of large inserts, and rows of several megabytes, are written more slowly.
- A write whose list of keys does not fit in memory reads the range that they span, so its other conditions may be asked of more rows.

**On any node**

- It needs a limit on threads that is 32 higher, and keeps a fifth fewer prepared statements. In a burst of statements that each compute for long on one row, those beyond the first 48 hold up others by 40 ms each.
- A decoder or a replica keeps only as many finished large transactions as a sixteenth of its `--memory` can list, whatever `--retain` says: about 10,000 with 256MB.
- A condition on a join's key that can fail, as most with a function can, no longer narrows the other table before the join.
- The conditions of a user who is held to a view by `--tables` no longer narrow what that view reads.

### Fixed

**Lost commits and wrong rows, with Freshet's own primary**

- Whoever gets a row's lock sees all that its last holder committed, even if that only locked the row. Updates under `FOR UPDATE` were lost.
- A write by key reads its row and its subqueries from one snapshot. A waiting write no longer takes a new row for a deleted one that had its key, and always finds a row that a large transaction has moved.
- An `UPDATE` of keys moves each row once, and under `REPEATABLE READ` follows none past its snapshot. Nor does `ADD PRIMARY KEY` bring in later commits there.
- A query's portal has the snapshot and the search path of its Bind. After a rollback or an error, a session no longer sees less than it has seen.
- `COMMIT AND CHAIN` reports a commit that took effect, even if the next transaction cannot begin.
- A crash while a transaction with very many rolled-back savepoints was being forgotten could lose a row.
- A voter no longer takes a damaged or missing end of its WAL for a torn write.
- A lone voter on an old disk, a whole group that is put back to one snapshot, and removed voters that come back all stop once any present node reaches them. One that is emptied and given `--init` joins the voters that call it.
- An old voter that is added to a restored group keeps no commit of the old history. A damaged voter that has led alone no longer replaces its files with a removed voter's.
- `WAIT FOR LSN` no longer succeeds on a replica that a restore has left behind.
- A leader's lease follows the shortest `--election-timeout` among the voters, and ends with a hand-over that is not taken up. It runs out while the machine is suspended, as does a replica's proof for `max_staleness`.

**Lost commits and wrong rows, behind PostgreSQL**

- Replicas stop showing what a restore or a failover has lost once a decoder has reached the source. That now holds with no slot, with one that was moved or made again, with only a migration lost,
  with a failover after the restore, on a primary or a standby that fails the check, has no sender free or fails every session, far back in the WAL, during a pending copy, beside a silent peer or a full disk, and when the database is swapped for another.
- That holds too for a replica that is far behind, and while a decoder with an empty or old disk waits for its partner or for a source that is unfit. With `--read wal`, a failover in the middle of a record costs no copy,
  and nor does the restart of a standby beside quiet tables.
- With `--read wal`, commits are no longer skipped after a restore. Behind PostgreSQL 14 and 15, a switchover and back no longer loses commits or crashes the source.
- The decoder moves to a new primary that is far away, or behind an address that has moved, while the old one still answers. A replica never goes back to an earlier timeline.
- A migration, or the late publishing of a table, while the slot is being made no longer loses rows or costs a second copy.
- A replica no longer shows a commit without a table, view, type, cast or overload that lived only between two readings of the catalog, or while the decoder was away.
- A view keeps its columns when an unused one is dropped, and when names are swapped back and forth. A materialized view hides a view of its name. A cast to an enum has the labels of the commit that is shown.
- After `DROP COLUMN`, a report no longer shows another column's values. A column that has the row type of a table which is not followed keeps up with that table's columns.
- `money` follows a change of `lc_monetary`. A setting that a function in an index changes no longer spoils copied values.
- The catalog is never older than the tables in the same statement. It prints a view rightly where a table has its schema's name, and learns of roles within seconds.
- [The `pg_dump` command](../docs/tools.md#pg_dump) no longer leaves out the rows of tables named `*_seq`. A dump fails from the very commit of the source's first large object.
- `freshet verify` no longer compares another node than the one that it names. Nor does it find fault with a sound replica after a rename of what a `regclass` names, or beside `ALTER TYPE`.

**Wrong answers, and errors that PostgreSQL does not have**

- A function of a date no longer gives another row's result beside a `CASE`. `date_part` of a date ignores the time zone. `'… 03:00 PM+02'` is read as it is meant.
- A recursive `UNION` keeps all its rows, and `json_to_record` of NULL gives a row.
- `(… LIMIT n) ORDER BY x` sorts first, and `GROUP BY (name)` means the column. An inner `USING` join shows the side that PostgreSQL does.
- Aggregates, and window calls, that have one order agree on its ties. `VALUES`, series and recursive queries keep their order under a `LIMIT` that is in or beside a correlated subquery, and in `string_agg` and its kin.
- `random()` is drawn once for each row, and a condition with it is no longer moved below a grouping or a join, or merged with another.
- `= ANY (ARRAY[…])` compares in the array's type, and a literal before `LIKE` takes the type of a `citext` pattern. `GREATEST` and `LEAST` of `char(n)` ignore the padding.
- Text that is cast to `name` keeps its collation. `md5`, `octet_length` and their kin go by the bytes of a source in `LATIN1`, and so does `length` in `SQL_ASCII`.
- `CASE`, `coalesce` and `FILTER` guard subqueries and an aggregate's arguments, and `WHERE` or `ON` a `LATERAL` subquery. Most subqueries and columns of views no longer fail for a row that a later step drops.
- A condition on a join's key, such as `100 / a.id > 20`, no longer fails for a value of the other table.
- A column counts as used by a subquery even if only a subquery within that uses it.
- On Freshet's own primary, a view or a default keeps its strings, and its literal times mean what they did when it was made. `DROP TABLE … CASCADE` leaves a view that only has a `WITH` query of the table's name.
- A table that is made after a restore, or after a gigabyte of log, has an oid that fits 32 bits, so `\d` and drivers find its columns.
- A portal's row limit holds for `FETCH`, `EXECUTE` and `SHOW ALL`, and drivers that ask for binary can read opaque columns through the first two.
- A prepared statement follows an enum's new labels after a column's type has changed. A replica follows a collation whose schema is renamed, and a session that goes on by `COMMIT AND CHAIN` learns of new ones.
- Rare forms give PostgreSQL's answer: `true::name`, a long `name` in another encoding, `substring(… FOR key + 1)`, `nullif` in a skipped hour, `lag` of a domain,
  a grouped literal in a `UNION`, `json_to_record` of an escape, `quote_ident` of newer keywords, and the collations of `"char"` and of functions in `FROM`.
- These are accepted: `x>-1`, a first column named `top`, other databases' keywords as aliases without `AS`, `ON CONFLICT` after a `SELECT` with no `FROM`, dozens of `LATERAL` joins in a row or of `WITH` queries with correlated subqueries, a `LATERAL` subquery that uses the tables before it only in subqueries of its own, and an upsert of any number of rows in any order.
- An `UPDATE` of keys that waits for a new key holds no later row, and so no longer deadlocks where PostgreSQL would not. One of many rows takes about twice the CPU.
- DDL or `COPY` in a schema that does not exist gets `3F000`. As a leader is deposed, `ROLLBACK TO` gives the true error.

**Security**

- A user of the source can no longer have the decoder run code through a view, a cast, a domain, a partition key or `standard_conforming_strings`. On a primary, a function in an index runs with the rights of its table's owner.
- No restart, takeover, lost disk or open job sends a table or a column that has been kept off. Row security covers a table's partitions and children.
- No error quotes a row that a `security_barrier` view hides, or that a view hides from a user who is held to it by `--tables`. Replicas follow a `REVOKE` on a system table.
- A mistake in the `--config` file or in a flag no longer prints a password. No remedy of `source check` makes the decoder's user a superuser.
- A user of the source can no longer lock the decoder out with an advisory lock.

**Harm to the source**

- The decoder no longer drops another subscriber's slot, takes another cluster's, or alters a publication that only has its slot's name. Remedies that change a publication warn of its other subscribers.
- Setting `synchronous_standby_names = '*'` no longer hangs the source's commits, nor has one acknowledged on the decoder's word.
- A copy no longer deadlocks with a migration and a concurrent index, nor a fresh one with `DROP TABLE`, nor the mirror with `VACUUM FULL`. A paused decoder keeps a lock for a second at most.
- No slot stays on an old primary, after a change of `--read`, or for a database that was swapped out or dropped. `--max-source-wal` also caps the slot of a renamed database, and one that `pg_upgrade` has carried.
- A dump of a followed database can be restored beside a running decoder, with `--clean` or into another database. A publication of Freshet's that it brings back is emptied.
- An event trigger that names a table without its schema no longer blocks the publication.

**Crashes and hangs**

- These no longer stop the decoder: a source with `standard_conforming_strings = off` or `quote_all_identifiers = on`, hundreds of thousands of columns, a huge comment, a huge enum in many columns or tables,
  a byte that is no character in a default or a name, and a column that is generated from `tableoid`. With `--read wal`, nor do wide rows, a commit record of over 17 MB, or a copy that begins just past a page's header.
- If WAL that the slot holds has been deleted, as by `pg_resetwal`, or the sender cannot pass a row, all tables are copied afresh. The decoder used to reconnect for ever.
- Before PostgreSQL 17, a reconnect beside a job of very many savepoints no longer stalls the stream for hours.
- A table is copied beside loaders whose transactions overlap, and from a distant standby while it is busy. The copy of all tables begins beside transactions that roll back many savepoints.
- A standby decoder takes over at once during a copy of all tables, and from a partner that is paused before it streams. It fills itself from replicas, over a thin link, and behind a catalog of over 32 MB.
  One on a lost history no longer counts as in sync.
- A restart of the source just after a job is no longer taken for lost commits. An empty or outdated replica fills itself from a decoder on an old disk.
- A failure of the catalog's mirror no longer interrupts the stream, and `freshet status` says what the mirror lacks.
- A short default of an array or `jsonb`, `VACUUM FULL` and an update no longer halt replicas. A row that cannot be put together costs only its table.
- A replica that copies a base backup under load no longer copies for ever, and goes on answering from a store that is only behind.
- A node whose disk a job has filled goes on once the job is rolled back, to a savepoint too. A disk that is out of inodes or over a quota counts as full, and halts no node.
- A damaged `role` file, a missing file of a spool, a report on many segments and a founder that is damaged before its first commit no longer stop a node or a group.
  A task whose thread cannot start is tried again for ten seconds, and then halts the node, which used to hang.
- A wide row or a burst of commits on a thin link no longer deposes the leader. `freshet restore` takes a voter that has just copied a store.
- A large `LIMIT` on sorted distinct rows, a chain of `UNPIVOT` and deeply nested views no longer end the node.
- A window, a plan or a parse that takes long ends with its timeout or a cancel, and holds up nobody else's report. A chain of more than 128 joins ends.
- Long statements and writers of wide rows that wait for a lock, idle cursors and half-sent messages no longer hold up others who need memory. Prepared statements leave room for logins.
- `CREATE TABLE IF NOT EXISTS`, and any other `CREATE` of a name that is taken, no longer waits for the table's writers or holds them up.
- A `COPY` or a long message that waits no longer loses its connection to the advised `tcp_user_timeout`.
- `cluster down` on a copy of a cluster's directory no longer stops the original.

**Memory and delay**

- A primary keeps to `--memory` beside a thousand jobs, large subqueries and upserts, locks on long keys, rows of 15 MB and writers that wait for a lock.
- Any node does beside open cursors, answers that clients do not read, savepoints, windows, reports and writes that compute long rows, joins that meet long rows late, plans of long chains of `UNION`s, views or `WITH` steps,
  and a snapshot that outlasts any number of large transactions.
- A replica does beside a job that keeps updating one row, hundreds of optional columns, hundreds of jobs with random keys, a long default, the widest rows, and a backlog of many large transactions.
- Decoders and replicas do with any `--retain`, with a job of any number of chunks, and while a large enum gains labels.
- A decoder of PostgreSQL does with many open jobs, rows of 1 MB, millions of savepoints, for which it uses its disk, and hundreds of thousands of columns.
- More sorts spill: by long text, under a collation, and under a large `LIMIT` or `OFFSET`.
- With `--read wal`, open jobs with long values no longer have their table copied, and another database's commit holds up none of ours.

### Replication

- A primary, decoders and replicas in one binary. A large transaction is streamed and staged while it is open, so its
  commit costs a replica the same whatever its size. `--apply at-commit` keeps the classic design, to measure against.
- A replica seals a large transaction, or a copy from PostgreSQL, into sorted files by column. A job's row costs it about half the
  processor time and a seventh of the written bytes that it did. `--seal-size 0` keeps every row in RocksDB, as before.
- `--wait-for-staging` holds a large COMMIT, for a limited time, until the replicas have staged it. It is off by default.
- A replica can feed others. It changes upstream, returns, and fills or repairs itself, with no help.
  `cluster up --regions` lays out a tree in which one copy crosses each long link, on enough connections to fill it.
- A replica says [where a slow commit spent its time](../docs/operate.md#slow-commits), at every node on its way.
- On a link that a job fills, small commits and modest transactions no longer queue behind its chunks. Behind voters, a decoder
  passes commits on without waiting for its disk.
- With `--voters`, the primary is a Raft group that fails over by itself. A voter with an old, empty or damaged disk catches up
  before it votes. `freshet voters` lists, adds, removes and hands over under load, and one URL finds the leader.
  A leader whose disk is full hands over. `freshet bench` goes on through a failover, with all its checks.
- `freshet restore` makes a new primary from a stopped voter or replica. A follower on another history stops, and keeps its data.
- `freshet promote`, `--lost`, `--commit-copies`, `--keep-for-absent` and the primary's `--decoders` are gone, with the protocol that
  could lose acknowledged commits along with one disk. A replica's directory can no longer be started as a primary.
- `--source postgres://...` puts the replicas behind PostgreSQL 14 to 19. `freshet source` checks it and cleans up.
- [`--read wal`](../docs/setup.md#reading-the-physical-wal) has the decoder read PostgreSQL's physical WAL in place of `pgoutput`. Flat-out jobs then no longer
  queue behind one process on the source, no publication is needed, and after a restart commits do not wait for open jobs to be read again.
- Behind PostgreSQL, [migrations](../docs/migrations.md) never copy the whole database. Each table is streaming, being copied or
  set aside by itself, and most changes of schema need no copy. Partitions and inheritance work, as do `--exclude` and users who own
  only some tables. Tables with row security need `--ignore-row-security`.
- A copy no longer blocks or deadlocks with a migration, and `--max-source-wal` caps the WAL that the slot holds. A partition that was
  changed while detached, a load under `SET UNLOGGED` and a renamed enum label no longer leave wrong rows.
- Nor do a chain of renamed labels, a new column whose type is then altered, or a key of all columns that is dropped and restored.
  A parent no longer lacks a partition that came and went unseen, nor keeps rows that were sent under `publish_via_partition_root`.
  A table keyed by a `regclass` is set aside. A publication that was renamed for a while, or long defaults, no longer stop the decoder.
- Nor do a retyped stored generated column before PostgreSQL 18, or labels that swap names during a copy, beside a new partition's writer,
  in an array or before they are renumbered.
- Replicas fill themselves again when the source is restored and the decoder's disk is lost or old too. `WAIT FOR LSN` covers DDL that was slow
  to show on the source.
- Behind PostgreSQL: TOAST under the default replica identity, tables keyed by a unique index, tables with no key under `FULL`,
  generated columns, and `--exclude-columns`. A bad byte or an oversized row sets aside only its table. `freshet status`,
  `/health`, the dashboard, `freshet_tables` and two alerts say which tables are not streaming, and `freshet source recopy`
  copies one again.
- A column that `--exclude-columns` has kept off stays off when its table is renamed.
- Behind PostgreSQL, a second decoder (`--decoders`) stands by and takes over by itself. The URL may name several hosts; from
  17 the source's failover costs no copy, and from 16 a standby can be the source. See [the guide](../docs/setup.md#the-sources-failover).
  `sslmode=require` works with no authority, and so does `wal_level = replica` on 19. With `synchronous_commit = off` on the
  source, a starting replica and `max_staleness` no longer miss its latest commits.
- `--memory` bounds a whole process, with thousands of connections and open jobs. A full disk stops writes and nothing
  else, and a follower fetches a damaged file again.

### SQL

- PostgreSQL's wire protocol, transactions with savepoints, COPY, and reports with joins, aggregates and windows.
- [Everyday functions](../docs/functions.md): `to_char` and its kin, the calendar, JSON, arrays, set-returning functions, percentiles and statistics, regular expressions,
  and roots and logarithms of numerics. Rows in comparisons, frames of time, `WITH TIES`, and subqueries in an outer join's condition.
- Cursors, `PREPARE`, `current_setting`, `set_config`, and settings such as `work_mem` that tools send.
- JDBC, psycopg, asyncpg and tokio-postgres [look up](../docs/types.md#drivers) a replica's enums, arrays and other types. A prepared statement follows
  an enum's labels, and is refused if a change of time zone would change its literals. `bytea_output` may be `escape`. A sum of floats that overflows is an error,
  and so is a name that on the source means a view or an unreplicated table earlier in `search_path`.
- A call that the source might hand to its own overload of a built-in function or operator is refused. So is a cast that the
  source defines, and a name that means something else there. Each counts from the commit that makes it, in open transactions too.
- Dates, timestamps and numerics may be `infinity` or `-infinity`, and numerics `NaN`.
- Where a query fixes the order of rows, sums, averages and variances of floats have PostgreSQL's last digit, and `min` and `max` keep the same one of equal values.
  A query of a sorted subquery keeps its order.
- A report has threads of its own, so heavy ones do not hold up a light one. `IN`, `EXISTS`, `ANY`, `ALL`, `INTERSECT` and `EXCEPT`
  stay fast when values repeat.
- Mended wrong answers: groups and orders over a join whose first sort column repeats; an aggregate over a join to another aggregate;
  a running sum of floats against the key's order; ordering by a running `max` with NULLs; `var_pop` of one NaN.
- `VALUES` may hold subqueries and an outer query's columns. One value may be two keys of grouping sets.
- A replica's reports read its segments by column, under writes too. They skip what their filters and joins rule out, and a join with
  few keys looks them up. Of a table with no segments, a report reuses what an earlier one read, wherever no commit has written since.
- Joins are ordered by cost, from samples that reports take by themselves. Arithmetic, sums, `LIKE` and functions of dates work on
  whole arrays. `--query-memory` defaults to a quarter of the machine, and spills take at most half of the disk's free space.
- Short statements that differ only in their literals share a plan, so a client gains little by preparing them.
- Numerics of any size; `interval`, `time`, `inet`, `cidr` and arrays; `jsonb` with PostgreSQL's spelling, equality and order.
- Behind PostgreSQL, enums, domains and `citext` keep their meaning. Any other type is [opaque](../docs/types.md#opaque-columns): it is no
  longer compared as text, and `freshet source check` lists such columns.
- Time zones: `SET TIME ZONE`, `AT TIME ZONE`, and a client's zone at login.
- Behind PostgreSQL, text has the source's [collations](../docs/locales.md), and sessions start with its time zone and search path. What a
  replica's machine cannot match is refused, unless `--collation-stand-in` names another collation.
- Schemas and `search_path`; `information_schema`, and enough of `pg_catalog` for psql's `\d`.
- Behind PostgreSQL, replicas have the source's own catalog, version and database name, so [the usual tools](../docs/tools.md) work. The decoder takes one more connection.
- [Views](../docs/tools.md#views): the source's, in commit order, and `CREATE VIEW` on Freshet's own primary. `oid`, `regclass` and their kin are types.
- `pg_stat_activity`, `pg_cancel_backend` and `pg_terminate_backend`. `freshet user set --tables` holds a user to some tables.
- `WAIT FOR LSN` to read one's own writes on a replica, and `max_staleness` to refuse stale answers on any node.

### Operation

- Large transactions and compactions on the primary give way to small transactions, by their measured delay, and
  [the status says when and why](../docs/primary.md#why-a-job-is-slow). Sessions no longer have threads of their own.
- `freshet cluster`, `status`, `verify`, `inspect`, `bench` and `demo`; `certify` and `user` for credentials.
- TLS and SCRAM for clients, mutual TLS for nodes, and read-only users. Limits on connections, and on the time to
  log in, to read replies, to run a statement and to idle in a transaction.
- A dashboard of the whole cluster on every node, which says in plain words why a replica is behind. The same in
  `freshet status --watch` and in SQL views. Prometheus metrics and alert rules, and JSON logs.
- `/health` on every node, and `/leader` for load balancers. Status, the dashboard and the metrics show the leader, the quorum, and
  what one more loss would do. A node that is not ready refuses a login in such a way that libpq tries its next host.
- Settings as flags, variables or a TOML file. Commented files, a systemd unit, a Dockerfile and
  [an operator's guide](../docs/primary.md).
