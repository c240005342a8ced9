# The documents, held against the binary and against `f6fbb40`

- **Topic:** Testing

Someone who had written none of them ran the documents' commands on an optimised build of `9e84e1cc`, and read each line that had changed since `f6fbb40`.
A weaker sentence mends nothing, so each had to be the recorded price of a fix, or be taken back. The ids are those of [the promises](210-the-promises.md).

## The price of a fix

These stay. Each is under "What the fixes cost" or "Now refused" in [the changelog](245-changes-before-the-release.md), and in its bug's file.

| Promise | What is now said | The fix |
|---|---|---|
| G9 | A voter, or a group, stops once a follower shows that its disk is behind | [A lone voter](bugs/lone-voter-on-an-old-disk-answers.md), [a group](bugs/voters-on-one-snapshot-take-writes.md) |
| G9, G10 | So may a lone voter or a starting majority, for a stray follower of a restored copy. The text had said less than is true | [A restored copy](bugs/restored-copy-stops-the-group.md) |
| G10, G17 | Growing from one voter takes a restart. One that was alone, or is again, waits for its `--voters` to be mended | [A disk from when it was alone](bugs/lone-era-disk-forks-the-group.md), [the right list](bugs/old-disk-with-the-right-list-leads-alone.md) |
| G19 | `53200` for savepoints, a write's subqueries, waiting inserts, and answers that have filled their files | [A primary's memory](bugs/primary-memory-outside-the-budget.md), [waiters](bugs/lock-waiters-keep-their-batches.md), [answers](bugs/answers-on-their-way-are-not-counted.md) |
| G19 | `54000` or `54001` for huge arrays and deep nesting | [One session](bugs/one-session-exceeds-memory.md), [planning](bugs/planning-never-ends.md), [parsing](bugs/statements-that-cannot-be-stopped.md), [views](bugs/nested-views-overflow-the-stack.md) |
| G7 | `40001` after `ADD PRIMARY KEY`; `0A000` for a portal whose table has been replaced | [A new key](bugs/add-primary-key-breaks-repeatable-read.md), [portals](bugs/portal-takes-its-snapshot-late.md) |
| G7 | Which rows a condition is asked of may depend on the free memory | [A primary's memory](bugs/primary-memory-outside-the-budget.md) |
| G22 | No more finished jobs are kept than memory can list | [Retained spools](bugs/retained-spools-exceed-decoder-memory.md) |
| B5 | Beyond 48 long statements, each holds up the others by 40 ms | [Background threads](bugs/long-rows-take-all-background-threads.md) |
| P6 | With `pgoutput`, minor versions from before August 2025 are refused | [Old senders](bugs/old-minor-loses-a-new-tables-rows.md) |
| P6 | The decoder hangs up under `synchronous_standby_names = '*'` | [A synchronous standby](bugs/sync-standby-star-hangs-the-source.md) |
| P6, P22 | It waits for a person where it cannot prove that the slot is its own, or what was kept off | [A subscriber's slot](bugs/decoder-drops-a-subscribers-slot.md), [a new disk](bugs/new-decoder-disk-with-no-replica-forgets-protections.md), [a standby's flags](bugs/standby-decoder-sends-excluded-columns.md) |
| P6 | More tables are set aside, and a row that has grown past 16 MB gets `53200` | [Definitions](bugs/large-enum-kills-the-decoder.md), [`regconfig`](bugs/regconfig-values-go-wrong.md), [row security](bugs/row-security-partitions-readable.md), [triggers](bugs/decoder-passes-by-event-triggers.md), [grown rows](bugs/row-grown-by-updates-overruns-replica.md) |
| P7, P16 | After a reconnect all tables wait for the decoder to catch up, and commits near DDL show later | [Short-lived objects](bugs/documented-short-lived-objects.md) |
| P7, P8 | A table's copy may wait longer, or begin again. With `--read wal`, commits may wait for an old job | [Loaders](bugs/copy-starves-beside-overlapping-loaders.md), [a deadlock](bugs/copy-deadlock-goes-undetected.md), [a restore](bugs/wal-restored-source-skips-commits.md) |
| P17, P23 | All tables are copied at a change of timeline before 16, at a promotion with no sender free, and where the sender cannot pass a row | [A switch back](bugs/failback-loses-commits-made-meanwhile.md), [a slot past the switch](bugs/slot-made-again-hides-a-lossy-failover.md), [deleted WAL](bugs/deleted-wal-stops-the-decoder-for-good.md) |
| P22 | A decoder that has emptied its stream waits 30 s for its partner | [An emptied decoder](bugs/emptied-decoder-without-a-slot-begins-anew.md) |
| P23 | After a promotion by mistake the decoder needs a restart | [A distant primary](bugs/distant-new-primary-is-never-chosen.md) |
| P24 | A default of over 20 bytes, or a change of `lc_monetary`, can cost a table's copy | [Defaults](bugs/toasted-default-halts-every-replica.md), [`money`](bugs/lc-monetary-change-leaves-old-rows.md) |
| P25, P30 | A join of the catalog with a table may get `55006`. `verify` gives up beside `ALTER TYPE` | [The catalog](bugs/catalog-older-than-the-tables-it-is-read-with.md), [`verify`](bugs/verify-condemns-a-sound-replica.md) |

The other new refusals of SQL, with `0A000`, stand where an answer was wrong, and P26 allows them. Four bugs' files had left out a cost that the documents gave, and now have it.

## They excused an open bug

The promise has its words again, and the sentence now calls the bug a known issue, or has gone with the bug's fix.

| Promise | What had been said | The bug |
|---|---|---|
| P17, P23 | All tables are also copied if the source "cannot prove" that it has lost nothing | [After a failover](bugs/failover-that-leaves-no-proof-stops-replicas.md), [after a restart](bugs/restart-that-leaves-no-proof-costs-a-copy.md) |
| P7, P16 | Beside endless migrations "replicas are held back until that ends" | [Overtaken migrations](bugs/overtaken-migrations-hold-replicas-back.md) |
| P5 | "Within a few seconds of reaching the decoder" had become "once the decoder has begun" a session | [Lost commits](bugs/documented-lost-commits-after-restore.md) |
| P8 | After a reconnect the wait "grows with the square" of a job's savepoints | [Savepoints](bugs/reconnect-beside-many-savepoints-stalls-the-stream.md) |
| P18 | `SET EXPRESSION` "is refused too", and a trigger may keep a table published | [`SET UNLOGGED`](bugs/documented-set-unlogged-fails.md), [triggers](bugs/event-trigger-keeps-a-keyless-table-published.md) |
| G19 | "About seven `LATERAL` joins in a row are the most" | [Chains of subqueries](bugs/long-chains-of-subqueries-are-refused.md) |
| B11 | An old group "leads until" another node reaches it | [Old members](bugs/old-members-elect-a-second-leader.md) |

## They excused what was filed nowhere

| Promise | What had been said | Now |
|---|---|---|
| G7 | A write that waits for a new key "can be in a deadlock that PostgreSQL would not have" | Tried, and true of an `UPDATE` of keys. [A bug](bugs/update-of-keys-deadlocks-over-a-later-row.md) |
| G7 | `COPY` gives `42P01` for a missing schema | [A bug](bugs/copy-blames-the-table-for-a-missing-schema.md) |
| B5, P7 | A base backup may start again beside very many large transactions | [A bug](bugs/base-backup-starts-again-beside-large-transactions.md), whose file says how far it is mended |
| P9 | A small decoder whose `--config` is a pipe cannot set `MALLOC_CONF` | [Fixed](bugs/piped-config-exceeds-least-memory.md) |

## They are no weaker

- Some are what is left of a wider limit of `f6fbb40`: a write of one key that acts as if it had come later, a subquery that reads its own tables unasked, the order of `VALUES`
  outside a `LIMIT`, and two restores that [meet by chance](bugs/wait-for-lsn-between-two-restores.md). That last can still pass a wait wrongly, and has no test.
- Voters whose disks are *all* old take writes until a follower reaches them. The promises were always for one bad disk.
- `AND CHAIN` keeps the modes of a failed transaction, which is what PostgreSQL's manual says of it.

## The commands

Each machine's name stood for an address on one loopback. PostgreSQL was 18, and 15 for `pg_dump`.

| | |
|---|---|
| Run as written | `freshet demo`, and every block of the README, `running.md`, `security.md`, `monitoring.md`, `sql.md`, `tools.md` and the four pages on PostgreSQL, but for those below. That takes in seventeen nodes with credentials, a change of voters and the loss of the home region |
| Run smaller | `freshet-audit record`, `deep_cut`, the simulator, and each script of the benchmarks but `whole-night.sh`. `pressure.sh processor` failed twice, naming no cause. The machine was busy, and in the larger run the replica's lag stayed under the half second at which one is named. `regions.sh` met our time limit just after its `verify` |
| From `CONTRIBUTING.md` | `make deny`, the lints, and the three uses of `RECORD=1` |
| Run in part | The unit's three commands with the files of `etc/`, but not under systemd |
| Not run | Docker, for lack of a daemon. The benchmarks at their sizes, on separate machines or with older builds. `make build` and `make test` themselves, the long runs and the fuzzers |

The metrics that the documents and the alert rules name were all served, and the flags that they name are all in `--help`. The changelog's steps for an upgrade were taken from a cluster of `f6fbb40`, with each way of reading.

**What was wrong.** Pasted whole, the README's first cluster counted 0 rows on the replica, which had yet to show the commit. It now runs `verify` first. The steps after the loss of a region did not say that
a new certificate needs `ca.key`. One limit, on damage to a log's last sync, no longer held for a lone voter. No code was wrong.
