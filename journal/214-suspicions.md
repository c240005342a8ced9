# What had only been suspected

- **Topic:** Testing

The search at `f6fbb40` left things that were seen once, or only read in the code. This is what came of each.

## They were bugs

| Suspicion | Outcome |
|---|---|
| `COMMIT AND CHAIN` reports an error for a commit that took effect | [Fixed](bugs/commit-and-chain-denies-a-commit.md) |
| A late `MsgTimeoutNow` ends a lease | [Fixed](bugs/late-hand-over-ends-a-lease.md) |
| `COPY` accepts malformed input | [Fixed](bugs/malformed-copy-input-is-loaded.md). One form dropped rows |
| `regr_avgx` behind 19; the extreme intervals behind 15 | [Fixed](bugs/small-differences.md). Those intervals are shown as the source shows them, and computing with them is refused. No test has a server of 19 |
| Other small differences | [`id>-1`](bugs/sign-after-an-operator-is-refused.md) and [an ISO interval](bugs/iso-interval-is-rounded-otherwise.md) are fixed. `1L`, columns named `ctid` or `""`, and some odd binary input and pipelines are still accepted, where PostgreSQL refuses them |
| A chained session never learns of a collation | [Fixed](bugs/chained-session-misses-a-new-collation.md) |
| `voters remove` of another name removes nothing | [Fixed](bugs/voters-remove-by-another-name.md) |
| `pg_upgrade` leaves our slot with no cap | [Fixed](bugs/upgrade-carries-our-slot-past-the-cap.md) |
| A paused decoder keeps locks on catalogs, or the slot | Fixed: [the mirror's](bugs/paused-decoder-keeps-mirror-locks.md), [a copy's](bugs/paused-decoder-locks-catalogs-in-a-copy.md), [the slot](bugs/paused-decoder-keeps-the-slot-in-a-copy.md) |
| A bad byte, or EUC, in the catalog | Fixed for [defaults](bugs/bad-byte-in-catalog-stops-every-table.md), [in EUC too](bugs/euc-default-stops-every-table.md). So it is [for names](bugs/bad-byte-in-a-name-stops-every-table.md). Such a character in a row of EUC [no longer costs a whole copy](bugs/euc-write-costs-a-copy-of-all.md) |
| `53200` from a large `OFFSET`; `XX000` from a large window | [The sort spills](bugs/some-sorts-do-not-spill.md). The window, which would take 442 GB, [gets `53200`](bugs/one-session-exceeds-memory.md) |
| Segments pile up until no file can be opened | [Fixed](bugs/segments-use-up-open-files.md) |
| An open spool fills a follower's disk | It can, since a commit needs all of it. [The follower goes on](bugs/rolled-back-job-leaves-replica-full-for-good.md) after a rollback, or once it has room |
| A column of another table's row type makes commits wait | [Open](bugs/row-type-makes-commits-wait-for-a-lock.md), with `pgoutput` |
| A needless copy after a failover | [It happens](bugs/failover-inside-a-record-costs-a-copy.md) with `--read wal`, if the standby has half of a record |
| A large commit waits behind another table's copy | [It does](bugs/job-waits-behind-another-tables-copy.md). The documents said so, but the promises do not |
| We make PostgreSQL's "missing chunk" in `VACUUM FULL` likelier | [We do](bugs/copy-can-fail-a-vacuum-full.md): a copy's snapshot is enough. It also happens with no Freshet |

## They did not happen

| Suspicion | What was tried |
|---|---|
| A label that is added between Bind and Execute gives an error | 16 forms, in and out of a transaction, all answered as the source. A portal [takes its snapshot at Bind](bugs/portal-takes-its-snapshot-late.md), and that has the old labels |
| The check for a virtual column, as a table is published, had no test | It holds, and has one: `a_table_that_gains_a_virtual_column_just_before_it_is_published_is_left_out` |
| At 20 kB/s a job never arrives | It had been seen through a proxy. Over TCP, shaped to that rate with queues of 1 and 5 s, 535 kB took 27 s, which is the least possible |
| The internal error in a `FULL JOIN`'s condition ([171](171-what-the-long-runs-found.md)) | 560 outer joins with subqueries within subqueries in their conditions gave none. 390 had the source's answer, 72 got `0A000`, and 98 were answered that the source cannot plan. The first query is lost |
| A replica at 308 MB of 256 under reports | The same run, on `9e84e1cc`, kept every promise, and that replica held 139 MB. [Overlapping segments](bugs/overlapping-segments-exceed-replica-memory.md) would fit, and are fixed |

## It is the load of the machine

Two runs with `debug_logical_replication_streaming = immediate` did not catch up in 120 s. That setting is for PostgreSQL's developers, and has the sender stream each change by itself.
Of [two more](218-the-promises-at-the-end.md), at a load of over 300 on 32 cores, one caught up in 6.4 s and the other again did not. That one had not stopped. It was 24 s behind as the faults ended and 76 s two minutes later, so it moved at over half of real time.
The sender was at work when looked at, and the decoder ran for 13% of the time and waited for a core for 63%. Earlier, 50,000 rows and 2,000 commits had shown within 0.1 s of the last with that setting.

## Seen once, with no record left

None of these could be made to happen, so none has a test. That is no proof that they cannot.

| Suspicion | What is known |
|---|---|
| One duplicate key | The keys were random, with about one chance in 300 of a true collision, and the seed is lost. 2.4 million further transactions gave none. The key was small enough for an `int`, so 288,012 keys were tried that differ from such a one only in sign or in higher bits, its own included. None was refused, and each of 24,001 true duplicates was |
| One lone voter stayed down after a full disk | Some 700 fillings did not repeat it. [A node that was started with no room did halt](bugs/start-over-a-quota-halts.md), which would fit, and is fixed. The log is lost |
| The thin link's two runs ([191](191-a-thin-link-again.md)) | They had a window that has since been replaced, and three runs with that window put back all ended. They were probably only slow |
| The TLS fault test's one failure | It left no output. The test is still in every `make test` |
