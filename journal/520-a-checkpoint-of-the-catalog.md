# A checkpoint of the catalog

- **Topic:** Behind PostgreSQL

This replaces "why nothing is stored" in [288](288-the-catalog-from-the-wal.md).

## The problem

Every connection began by polling the catalog, and could not stop while a transaction was open that had begun before it.
Polling cannot prove a new partition's rows, so that was copied, and the copy waited for the job that was loading it. Beside
5,000 tables, every fault of the decoder or the source had a partitioned table refused until the job committed.

## What is stored

The follower whole, at the end of one record: the committed rows, each open transaction's overlay, the tuples of changed pages,
the open subtransactions, and the judge's texts. The next session reads from there. Up to the stream's last commit only the
rows catch up, since the tables have those commits already.

| Question | Options | Chosen, and why |
|---|---|---|
| The tuples | Rebuild them from the source's redo point, or store them | Stored. Rebuilding reads up to `max_wal_size` again, which was about half of the 336 to 1,305 MB that a fault cost |
| Where it travels | In the stream, or on a link between the decoders | The link. Replicas have no use for tuples, and a commit would queue behind them. The price: a lone decoder that loses its disk polls once |
| Whole or differences | A log of patches, or pieces named by their hashes | Pieces, cut where the keys say. An unchanged piece is neither written nor sent, and there is no base to lose |
| Which stream it fits | The last term, or a mark in the stream's catalog | The mark, `follows_wal_since`. A term changes with each failed attempt to connect. Any session that polls clears the mark, and that voids the partner's files too |
| Which history it fits | Up to the proved last commit, or a proof of its own | Its own: it stands at a commit record, whose time the next session compares. With no commit for 200 ms it stands anywhere, and serves only that run of the server |
| Keeping its WAL | Hold the slot at its place, or in its segment | The segment, since the server removes only whole ones. An idle source's slot then reaches the end as before |

Committing a message to have a record to stand at was rejected. With `archive_timeout`, each switch of the WAL would cause a
commit, and each commit the next switch.

## Rows that are read again

The second cursor reads an old job's rows while the follower is far ahead, and the job may have altered its table since.

- **Its latest overlay** would do for most, but a later rollback could then make wrong what had been sent.
- **A second follower** for that cursor is exact only from the checkpoint on, and a job with no bookmark begins before that.
- **A log of each open transaction's catalog writes** was chosen. The cursor replays it up to each row. The logs share half a share
  of the budget, and a job whose log has been folded has its changed tables copied.

## Excluded values

The catalog has them only as defaults. Expressions in `pg_attrdef` are now blanked as passwords are. Stored defaults of columns
that replicas lack are left out of the rows, the overlays and the logs, and their tuples are dropped. A follower that needs one
is lost, as after any gap. The first version kept the default of an excluded column that had yet to commit, because its table had
no excluded column so far. The test found that.

The stream's own catalog and the mirror [still have such defaults](bugs/copies-of-excluded-values-reach-the-disks.md).

## Traps

- Below `wal_level = logical` no record names a subtransaction's parent. A poller never cared. Now a commit that lists a
  subtransaction which was taken for a transaction loses the follower.
- A promoted standby logs images against its last restart point. Tuples are kept for one more checkpoint of the source's.
- The last session may have ended while replicas passed over a change of a view. So each session still holds them until its
  first reading of the overrides, whose cost grows with views and functions, and not with tables.

## What a review found

A session from a checkpoint judges only the tables that the WAL changes. Whatever counted on "each session judges every table"
was broken by that. All of this was found by reading, and **neither the faults nor the mends have been run.**

| Fault | Mend |
|---|---|
| Only the poller's judge learns of a distrusted index. The next session kept it as the key, and replicas went on folding rows | Distrust voids the checkpoints |
| A table that only a later stream had seen under an excluded name stayed on the replicas | No checkpoint fits while a replicated table is among those kept off |
| A session with other flags could save them and end before it had voided the checkpoints | They are voided before the flags are taken up |
| Three releases have had the version 0.1.0, so an upgrade could have kept the last one's judgements | The judge's digest has that of the crate's sources |
| A dead tuple took an excluded column's default into the files, once the column was dropped or a rollback had freed its number | A default is kept only for a column that replicas have under that name |
| Traces of unseen names were sought although the WAL shows every name, so innocent tables were kept off | They are sought only once a session knows that it has no checkpoint |

Balances, key orders and distrusted files are in the stream's catalog, and so need no place in a checkpoint. A new registry of an
extension loses the follower. A step back after a failover leaves a later checkpoint unfit.

The replay of the WAL had stopped beginning copies behind a lagging stream in every session that follows the catalog. It now
does so only in those from a checkpoint. The other changed tests assert what they did.

## Measured

One run, of a quick build on a machine that was six times oversubscribed, so the counts say more than the times. It had 500 tables,
200 transactions a second, bursts of 10 migrations a second, an open job of 100,000 rows, and a load of a new partition that began
with the fault. Every table agreed with the source afterwards.

| Fault | Lag under 1 s after | Worst lag | Copies | Refusals | From the oldest WAL that was asked for |
|---|--:|--:|--:|--:|--:|
| Decoder killed | 0.4 s | 0.4 s | 0 | 0 | 15 MB |
| Source restarts | 0.4 s | 0.4 s | 0 | 0 | 68 MB |
| Failover | 2.9 s | 2.8 s | 0 | 0 | 67 MB |

The last two figures are the dead job's, whose sender is started and then dropped. After the failover the decoder streamed at 0.7 s,
and the next two seconds match `FIRST_PATIENCE`: the old primary was paused, and each session holds the stream for that long for
a silent host of the URL, which may be a standby. That was found by reading, and not measured. Queries of the system tables still waited up to 5 s for the mirror.
Nothing was measured at 5,000 or 50,000 tables.

## What is left

This is as it stood then. [540](540-patches-of-the-mirror.md) and [541](541-what-a-fault-still-waited-for.md) go on from it.

- **Run all tests.** None has been since the mends of keys, names and failovers were merged. Begin with `wal`, `repeated_keys`,
  `lasting_exclusions`, `standbys` and `lost_in_failovers`. The second to fifth faults above have no test of their own.
- A failover with a silent primary misses its 2.5 s. Counting `FIRST_PATIENCE` from the session's start would give about 2.2 s.
  Not waiting for the former primary would give 0.9 s, but after a switchover that is a standby, whose receipts matter.
- A default of an excluded column stays in the checkpoints of an open transaction that has rolled the column back to a savepoint,
  and has given its number to another with a default.
- The `run_unseen` tests now always poll. The same statements are not tried behind a checkpoint.
- Bookmarks of jobs still tell releases apart only by their version and their format.
- A session with no checkpoint still polls as a mode. Making that one counted step needs the reseeding of a first start beside
  open transactions, and of a standby, whose snapshots list none. Nothing of the poller has been deleted.
- The standby decoder has the checkpoint on its disk, and not in memory, and holds no logins. Restoring judges no table, but
  works out every table's rights once.
- After a restart of the source the second cursor is dropped as soon as no old transaction proves to be open. Its sender is
  still started, and fills the socket's buffers.
- The mirror is read whole by each session, and the catalog's rows are not counted against `--memory`.
- `recovery::a_fresh_copy_that_ends_amid_migrations_makes_no_replica_ready_or_fresh_before_it_shows` did not end, in its one run. It
  restores no checkpoint. The decoder handed over amid an endless loop of `CREATE VIEW` and `DROP VIEW`, and fell ever further behind.
  For 3,000 such pairs a quick build of this took 3.8 and 4.0 s of processor time, and the source 3.2 and 2.8. The shipped build
  of 794afb5a took 2.0 against 2.3. How much of that difference is the build's, and how much the log of writes', was not measured.
  Nothing ends such a lag: `FloodWatch` weighs only the bytes that are sent, and these commits send almost none, since one reading
  of the overrides covers them all. So the fault is older than the checkpoint. The test would have failed after up to 480 s.
  The watch should also end a session whose lag grows while most of its time goes to migrations.
- A test that restarts a decoder now meets a checkpoint or not, by chance. One that is about polling must call
  `kill_and_lose_catalog`. Only `wal`, `recovery`, `lasting_exclusions`, `untold_changes`, `short_lived`, `old_transactions`, `standbys`,
  `budgets`, `upheaval`, `takeover`, `restores` and `failover` have been run.
