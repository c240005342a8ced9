# 214. What had only been suspected

The search at `f6fbb40` left things that were seen once, or only read in the code. This is what came of each.

## They were bugs

| Suspicion | Outcome |
|---|---|
| `COMMIT AND CHAIN` reports an error for a commit that took effect | [Fixed](bug-commit-and-chain-denies-a-commit.md) |
| A late `MsgTimeoutNow` ends a lease | [Fixed](bug-late-hand-over-ends-a-lease.md) |
| `COPY` accepts malformed input | [Fixed](bug-malformed-copy-input-is-loaded.md). One form dropped rows |
| `regr_avgx` behind 19; the extreme intervals behind 15 | [Fixed](bug-small-differences.md). Those intervals are shown as the source shows them, and computing with them is refused. No test has a server of 19 |
| Other small differences | [`id>-1`](bug-sign-after-an-operator-is-refused.md) and [an ISO interval](bug-iso-interval-is-rounded-otherwise.md) are fixed. `1L`, columns named `ctid` or `""`, and some odd binary input and pipelines are still accepted, where PostgreSQL refuses them |
| A chained session never learns of a collation | [Fixed](bug-chained-session-misses-a-new-collation.md) |
| `voters remove` of another name removes nothing | [Fixed](bug-voters-remove-by-another-name.md) |
| `pg_upgrade` leaves our slot with no cap | [Fixed](bug-upgrade-carries-our-slot-past-the-cap.md) |
| A paused decoder keeps locks on catalogs, or the slot | Fixed: [the mirror's](bug-paused-decoder-keeps-mirror-locks.md), [a copy's](bug-paused-decoder-locks-catalogs-in-a-copy.md), [the slot](bug-paused-decoder-keeps-the-slot-in-a-copy.md) |
| A bad byte, or EUC, in the catalog | Fixed for [defaults](bug-bad-byte-in-catalog-stops-every-table.md), [in EUC too](bug-euc-default-stops-every-table.md). So it is [for names](bug-bad-byte-in-a-name-stops-every-table.md). Such a character in a row of EUC [still costs a whole copy](bug-euc-write-costs-a-copy-of-all.md) |
| `53200` from a large `OFFSET`; `XX000` from a large window | [The sort spills](bug-some-sorts-do-not-spill.md). The window, which would take 442 GB, [gets `53200`](bug-one-session-exceeds-memory.md) |
| Segments pile up until no file can be opened | [Fixed](bug-segments-use-up-open-files.md) |
| An open spool fills a follower's disk | It can, since a commit needs all of it. [The follower goes on](bug-rolled-back-job-leaves-replica-full-for-good.md) after a rollback, or once it has room |
| A column of another table's row type makes commits wait | [Open](bug-row-type-makes-commits-wait-for-a-lock.md), with `pgoutput` |

## They did not happen

| Suspicion | What was tried |
|---|---|
| A label that is added between Bind and Execute gives an error | 16 forms, in and out of a transaction, all answered as the source. A portal [takes its snapshot at Bind](bug-portal-takes-its-snapshot-late.md), and that has the old labels |
| The check for a virtual column, as a table is published, had no test | It holds, and has one: `a_table_that_gains_a_virtual_column_just_before_it_is_published_is_left_out` |
| At 20 kB/s a job never arrives | It had been seen through a proxy. Over TCP, shaped to that rate with queues of 1 and 5 s, 535 kB took 27 s, which is the least possible |

## Unsettled

| Suspicion | What is known |
|---|---|
| One duplicate key | 2.4 million further transactions gave none. A duplicate is reported only if a version of that very key is found, and the keys were random, with about one chance in 300 of a true collision. The seed is lost |
| One lone voter stayed down after a full disk | Some 700 fillings did not repeat it. [A node that was started with no room did halt](bug-start-over-a-quota-halts.md), which would fit, but the log is lost |
| A replica at 308 MB of 256 under reports | [Overlapping segments](bug-overlapping-segments-exceed-replica-memory.md) would fit, and are fixed. That run was not repeated |
| A needless copy after a failover | By reading, it can happen if the new primary's WAL ends inside a record that the stream had passed. It errs on the safe side. It was not provoked |
| Two runs with `debug_logical_replication_streaming = immediate` did not catch up | With that setting, 50,000 rows and 2,000 commits showed within 0.1 s of the last. Those runs had overloaded cores, and were not repeated |
| A large commit waits behind another table's copy | It does, by design, and [the documents say so](../docs/postgres-rows.md). It has no test, and no fix was tried |
| We make PostgreSQL's "missing chunk" in `VACUUM FULL` likelier | It takes an old snapshot that ends meanwhile, and ours do, so probably. But none failed of 849 with no decoder, 711 beside one, and 665 beside one that kept publishing new tables |
| The thin link's two runs ([191](191-a-thin-link-again.md)); the TLS fault test's one failure; the error in a `FULL JOIN`'s condition ([171](171-what-the-long-runs-found.md)) | Nothing new here |
