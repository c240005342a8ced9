# Open bugs that still have no expected failure

- **Topic:** Testing

Model-run tests showed each of these on real processes at `d86555c7` or later, unless a row says that it was found by reading. Each should have a test. Most need hundreds of jobs,
a small file system or an old release, and there was no time to make them cheap enough for every run.

| Bug | Steps | Cause, by reading |
|---|---|---|
| Repeated faults lose a capped slot | 150 jobs with nested savepoints, a cap of 400 MB, a starved decoder of 96 MB, and a kill or a reconnection every 4 s. Two runs of two; rows were right | The second cursor leaves no bookmarks, so each fault undoes its work ([802](802-a-second-cursor-that-does-not-gain.md)). [The night's sixteen jobs](860-the-night-behind-postgresql.md) probably had the same cause |
| Fresh copies follow each other | The source's link carries less than its WAL, beside an open job and a capped slot. [Four began in twelve minutes](860-the-night-behind-postgresql.md#run-3) | A fresh copy needs a second sender on that link |
| A takeover beside 301 open jobs takes 3.3 s | [The night's second run](860-the-night-behind-postgresql.md#run-2-faults). A restart of both decoders beside 300 took 2.8 s | Not traced |
| A replica that loses half its processors lags by 1.5 s | [831](831-the-appliers-right-of-way.md) | The applier queues behind the stager and the sessions |
| A job's rows delay commits on a thin link | 30 Mbit/s: a p99 of 254 and 307 ms, on a busy machine | The window that outlasts jitter keeps a longer queue |
| A logical sender takes minutes over a million columns | `pgoutput`, and 900 partitions of 1,200 columns in one transaction, with `logical_decoding_work_mem` at 64 kB | PostgreSQL alone takes 0.3, 1.2 and 7.5 s for 50, 100 and 200 of them |
| A transaction shows after later ones | By reading: `pgoutput` behind a standby, and a transaction whose only rows are in a savepoint that began with `pg_switch_wal()`. Later commits show without it | [820](820-comparing-migrated-tables.md#the-known-gaps) |
| A bad sector is never mended | One block of a segment gives `EIO` | Only a wrong checksum counts as damage, and `/health` does not look |
| A restored voter halts | Four bytes of an old file of the survivor's WAL are bad | The restore copies that file unread |
| Streaming alone fails a `VACUUM FULL` | Small migrations, updates of long values and `VACUUM FULL`, beside a commit. 26 of 530 failed | A reading of the catalog ends its snapshot unguarded |
| An upgrade excludes a new partition | With `--exclude`, make a partition and give it an owner between `794afb5a` and this release | Format 9 stored no mark of a name's holder |
| A statement starts again for ever | By reading: it reads a table and all of `relacl`, while tables are made every second | It waits for a mirror that is as new as its snapshot |
| `pg_options_to_table` may call a user's overload | By reading | Its rewrite names `split_part` and `strpos` with no schema |
| `RETURN QUERY` takes a `timestamp` for a `timestamp(0)` | The source rejects it | The modifier is not compared |

Leads that nobody has followed: `freshet restore` refuses a sound replica that lacks only its file `copy`. A `STABLE` function that reaches `random()` indirectly. A `to_json` that took 605 MB.
With `pgoutput`, "missing chunk" failed a `CREATE INDEX` on the source while a new slot waited; no control was run. Another failed so four seconds after a power cut of the source.
Behind a standby, a restart just after a copy might apply a commit twice: that did not reproduce, the copy's gap was closed by reading with no test, and the poller takes its landmark in the same order.
A function that raises on the source is skipped beside `ROLLUP`, and `nth_value` raises for a row that the source never evaluates. After both decoders restart, a takeover can wait 3 s for a job's rows.
Short queries took up to 4.4 s on a replica whose disk was capped. `source check` does not count the decoder's newest connections.
