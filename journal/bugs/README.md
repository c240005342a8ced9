# Bugs

Every bug that has been found since `f6fbb40`, by kind. The open ones are the [known issues](../../docs/known-issues.md).

<!-- `make journal` writes from here -->

## Lost data

- Fixed: [After its own `ADD PRIMARY KEY`, a `REPEATABLE READ` transaction saw later commits and overwrote them](add-primary-key-breaks-repeatable-read.md)
- Fixed: [Behind a standby that replays from an archive, a commit could be applied twice](archive-fed-standby-can-double-a-commit.md)
- Fixed: [A backup changed the meaning of two kinds of view](backup-changes-views-silently.md)
- Fixed: [A backup took the later columns out of a view of whole rows](backup-narrows-a-view-of-whole-rows.md)
- Fixed: [A backup can take later columns out of a whole row, in a view that has a `*` too](backup-narrows-a-whole-row-beside-a-star.md)
- Fixed: [A backup can take a later column out of a whole row, if the view uses that name elsewhere](backup-narrows-a-whole-row-with-no-star.md)
- Fixed: [A backup of a `bpchar[]` column loaded nothing](backup-of-a-bpchar-array-loads-nothing.md)
- Fixed: [A new column made a row too long for any backup to be loaded](backup-of-a-grown-row-loads-nothing.md)
- Fixed: [A backup of a row that prints very long loaded nothing](backup-of-a-long-printed-row-loads-nothing.md)
- Fixed: [A backup succeeded, and loaded nothing, because two views were out of order](backup-succeeds-but-does-not-load.md)
- Fixed: [A backup with a broken view succeeded, and loaded nothing](backup-with-a-broken-view-loads-nothing.md)
- Fixed: [After a change from `--read wal` to `pgoutput`, the decoder takes another subscriber's slot of its name](change-of-front-end-takes-a-subscribers-slot.md)
- Fixed: [Rows were lost when a new C library let a key in twice](changed-collation-repeats-keys.md)
- Fixed: [A replica that stops within a second of giving up a table's rows for a copy keeps none of them](clean-stop-just-after-a-halt-drops-the-last-copy.md)
- Fixed: [Rows and columns of a table from single-user mode never arrived](column-added-to-a-single-user-table-never-arrives.md)
- Fixed: [A column that was dropped after `CLUSTER` broke its table](column-dropped-after-cluster-breaks-its-table.md)
- Fixed: [A column that was dropped during a copy left its table unreadable](column-dropped-during-a-copy-breaks-its-table.md)
- Fixed: [With `pgoutput`, a commit that had a replication origin could hide a restore, for good](commit-with-an-origin-hides-a-restore.md)
- Fixed: [A copy from a standby made that standby lose committed rows](copy-corrupts-the-standby-beside-a-savepoint.md)
- Fixed: [Behind a standby, a commit that drops many tables was applied on top of the copy that had it](copy-from-a-standby-doubles-a-commit-that-drops-tables.md)
- Fixed: [On 14.0, a copy could stop waiting for a writer that was prepared](copy-stops-waiting-for-a-writer-that-prepares.md)
- Fixed: [A crash just after a table had halted lost its last rows](crash-just-after-a-halt-drops-the-last-copy.md)
- Fixed: [A damaged voter that had led alone replaced its files with those of a removed voter](damaged-lone-voter-copies-a-removed-one.md)
- Fixed: [The decoder dropped another subscriber's slot, and that subscriber skipped commits](decoder-drops-a-subscribers-slot.md)
- Fixed: [The decoder rewrote its user's publication, and another subscriber lost commits](decoder-rewrites-the-users-publication.md)
- Fixed: [A decoder with an old catalog file lost every later row of a table](decoder-with-an-old-catalog-file-loses-rows.md)
- Fixed: [If the slot's WAL had been deleted, or the sender failed on a row, the decoder reconnected for ever](deleted-wal-stops-the-decoder-for-good.md)
- Fixed: [After its disk had once been full, a replica kept no last copy of a halted table](disk-that-was-once-full-drops-every-last-copy.md)
- Fixed: [A new primary that was far away was never chosen while the old one answered](distant-new-primary-is-never-chosen.md)
- Fixed: [The documented `pg_dump` command left out the rows of tables named `*_seq`](documented-dump-drops-tables-named-seq.md)
- Fixed: [With `pgoutput`, rows were lost if a doubted key was switched off and then replaced or marked](doubted-key-that-is-replaced-or-marked-loses-rows.md)
- Fixed: [A dump just after a domain was loosened did not restore](dump-after-a-loosened-domain-restores-an-empty-table.md)
- Fixed: [A dump had a dropped index beside a row that it refuses](dump-has-a-dropped-plain-index.md)
- Fixed: [A dump had old rows beside a sequence that was restarted during it](dump-has-old-rows-and-a-restarted-sequence.md)
- Fixed: [A dump had rows that its own constraints forbade](dump-has-rows-that-its-constraints-forbid.md)
- Fixed: [For a few seconds after the source's first large object, a dump succeeds without it](dump-lacks-a-new-large-object.md)
- Fixed: [A replica said that there were no large objects, and a dump succeeded without them](dump-lacks-large-objects.md)
- Fixed: [`pg_dump` of a replica misses a large object that was made and unlinked between two readings of a polled catalog](dump-misses-a-short-lived-large-object.md)
- **Open:** [A dump misses a `setval` that goes back by less than a second's values](dump-misses-a-small-backward-setval.md)
- Fixed: [`pg_dump` of a replica left out the rows of unlogged tables in silence](dump-skips-unlogged-rows.md)
- Fixed: [`pg_dump` under another application name skipped unlogged rows, and succeeded](dump-under-another-name-skips-unlogged-rows.md)
- Fixed: [Rows were lost if repeated keys were deleted after their index was switched on again](duplicates-removed-after-a-failed-reindex-lose-rows.md)
- Fixed: [Behind an emptied decoder, a lone voter on an old disk acknowledged writes though a replica was ahead](emptied-decoder-hides-an-old-disk.md)
- Fixed: [With `pgoutput` on 19, a table lost the rows that it got as a partition of an excepted one](excepted-parent-hides-a-tables-rows.md)
- Fixed: [After a switchover and back, commits never arrived, or our sender crashed the source](failback-loses-commits-made-meanwhile.md)
- Fixed: [Updates that took turns by `FOR UPDATE` on a parent row were lost](for-update-misses-last-holder.md)
- Fixed: [The copy that is held for a set-aside table can lose it, or a dropped column, beside an exclusion](held-copy-loses-a-replaced-table.md)
- Fixed: [Held rows could push out the keys that guard a `COPY` against a delete](held-rows-push-out-the-keys-of-a-copy.md)
- Fixed: [Rows were lost if a key's index is switched off by hand for a load, and no reading of the catalog shows a trace of that](index-switched-off-and-replaced-unseen-loses-rows.md)
- Fixed: [Rows were lost if an index was switched off and on by hand while the decoder polled or was down](index-switched-off-between-readings-loses-rows.md)
- Fixed: [Rows were lost if a load cleared `indisunique`, or `indisvalid` together with `indisready`](index-switched-off-by-other-flags-loses-rows.md)
- Fixed: [A job was lost when another was resumed](job-is-lost-when-another-resumes.md)
- Fixed: [With `pgoutput`, a job lost its rows of a table that was published while the slot was made](job-loses-its-rows-of-a-table-published-while-the-slot-is-made.md)
- Fixed: [A replica removed kept copies for room, and gave up a store that it could not keep](kept-copies-are-removed-for-room.md)
- Fixed: [A kept copy lacked a table whose copy the replica had shown, and not yet synced](kept-copy-lacks-a-copy-that-was-not-synced.md)
- Fixed: [A kept copy lacked a table whose copy had ended just before the replica crashed](kept-copy-lacks-a-table-copied-before-a-crash.md)
- Fixed: [A kept copy lacked commits that the replica had shown before a crash](kept-copy-lacks-commits-shown-before-a-crash.md)
- Fixed: [A kept copy refused a table that the source had been altering](kept-copy-refuses-a-table-that-was-being-altered.md)
- Fixed: [A kept copy could not read a table that was awaiting its copy when the source was lost](kept-copy-refuses-a-table-that-was-being-copied.md)
- Fixed: [After a replica restarted amid a migration, its kept copy could not read the altered table](kept-copy-refuses-an-altered-table-after-a-restart.md)
- Fixed: [Rows were lost if the composite type of their key lost the field that told them apart](key-whose-type-loses-a-field-loses-rows.md)
- Fixed: [Keys that print alike lost rows](keys-that-print-alike-lose-rows.md)
- Fixed: [With `pgoutput`, a table that was unlogged, excepted or filtered for a load lost those rows](listing-that-came-and-went-hides-a-load.md)
- Fixed: [A load with its index switched off lost rows](load-with-its-index-switched-off-loses-rows.md)
- Fixed: [With `pgoutput`, a login trigger made the sender keep a deleted row, or crash the source](login-trigger-fills-the-senders-caches.md)
- Fixed: [A voter without `--voters` forked its group, on a disk from when it was alone or on an empty one with `--init`](lone-era-disk-forks-the-group.md)
- Fixed: [A lone voter took a damaged or missing end of its WAL for a torn write](lone-voter-drops-a-damaged-tail.md)
- Fixed: [A lone voter on an old disk took writes though its decoders were ahead](lone-voter-on-an-old-disk-answers.md)
- Fixed: [With `pgoutput`, what the sender lost beside a migration that left no trace stayed lost](losses-that-no-rule-sees-stayed-for-good.md)
- Fixed: [`COPY` loaded malformed input, and a line of CSV ended it in silence](malformed-copy-input-is-loaded.md)
- Fixed: [With `pgoutput` before 15.15, 16.11 and 17.7, rows that `MERGE` deleted could stay](merge-deletes-rows-that-have-no-identity.md)
- Fixed: [Behind an address that moved, the decoder stayed with the old primary, and mixed the two servers](moved-address-leaves-decoder-on-old-primary.md)
- Fixed: [A store that was moved aside was deleted with the last rows of a table that only its stream had](moved-aside-store-is-judged-without-its-stream.md)
- Fixed: [A slot that somebody had moved on hid a restore, for good](moved-slot-hides-a-restore.md)
- Fixed: [A slot that was moved by hand could hide a restore, where there was neither a landmark nor WAL to read](moved-slot-hides-a-restore-with-no-wal-to-read.md)
- Fixed: [With `pgoutput`, after a restart beside a job and a migration, later rows lacked a field](new-sender-misses-half-a-migration.md)
- Fixed: [One old disk forked three voters, though every `--voters` was right](old-disk-with-the-right-list-leads-alone.md)
- **Open:** [Removed voters that no other node reaches elect a second leader](old-members-elect-a-second-leader.md)
- Fixed: [Behind older minor versions of PostgreSQL, a table's rows never arrived or were garbled](old-minor-loses-a-new-tables-rows.md)
- Fixed: [Behind a standby of 16.1, a prepared job lost rows during a copy](old-standby-loses-a-prepared-job-during-a-copy.md)
- Fixed: [An old voter that was added to a restored group mixed the two histories](old-voter-keeps-a-lost-commit.md)
- Fixed: [An outdated store was removed although its successor lacked a table](outdated-store-goes-while-its-table-does-not-stream.md)
- Fixed: [An outdated store was deleted with the last copy of lost commits](outdated-store-is-deleted-with-the-lost-commits.md)
- Fixed: [With `pgoutput`, a partition that became published through an ancestor lost its changes](partition-is-published-with-no-word-to-the-sender.md)
- **Open:** [With `pgoutput`, changes by `pg_surgery` arrive late, or in a table with no key never, if it is installed and dropped between two readings](pgoutput-misses-changes-by-pg-surgery.md)
- Fixed: [A portal took its snapshot at its first Execute, and so showed its transaction's later writes](portal-takes-its-snapshot-late.md)
- Fixed: [A prepared savepoint that was older than the slot was lost at a restart of the source](prepared-savepoint-older-than-the-slot-is-lost.md)
- Fixed: [A prepared job lost rows if the followed standby was promoted during a copy](promotion-during-a-copy-loses-a-prepared-job.md)
- Fixed: [With `pgoutput`, a purge beside `DROP INDEX CONCURRENTLY` of the replica identity left its rows](purge-beside-a-dropped-identity-leaves-its-rows.md)
- Fixed: [Rows were lost if an index is rebuilt while `indisunique` is cleared](reindex-while-not-unique-loses-rows.md)
- Fixed: [Rows were lost if one transaction truncated or altered a table, and loaded repeated keys with its index switched off by hand](reload-with-its-index-switched-off-loses-rows.md)
- Fixed: [A reloaded table was empty after a restart of the decoder](reloaded-table-is-empty-after-a-restart.md)
- Fixed: [Two remedies of `source check` made a superuser, or emptied another subscriber](remedies-do-harm.md)
- Fixed: [A function of a date gave the result of another row of that day](remembered-dates-delete-other-rows.md)
- Fixed: [A table that is renamed while it is set aside or awaits its copy is in no kept copy](renamed-table-that-awaits-its-copy-is-in-no-kept-copy.md)
- Fixed: [A restart of the decoder after a restore lost a part of a new commit](restart-after-a-restore-loses-a-new-commit.md)
- Fixed: [After a restore that went far back, no copy of the lost commits was kept](restore-far-back-keeps-no-copy.md)
- Fixed: [After a restore from a dump, replicas showed the lost commits and nobody could save them](restore-from-a-dump-leaves-nothing-to-salvage.md)
- Fixed: [A restore of a replica without its checkpoint dropped commits in silence](restore-of-a-replica-without-its-checkpoint-drops-commits.md)
- Fixed: [Commits were skipped on a standby whose WAL a restored primary had overwritten](restored-primary-overwrites-its-standbys-wal.md)
- Fixed: [A crash while a transaction with 16,384 or more cuts was being retired could lose a row](retirement-cut-in-two.md)
- Fixed: [With `pgoutput`, a job that rolled back a savepoint beside a migration lost rows or values](rolled-back-savepoint-loses-a-jobs-later-rows.md)
- Fixed: [With `pgoutput`, a job that added a column lost its values if another table held its row type](row-type-makes-the-sender-forget-a-new-column.md)
- **Open:** [`--salvage` of a store that was moved aside refuses a table that was set aside just before the crash](salvage-passes-a-tables-last-rows.md)
- Fixed: [With `pgoutput`, a savepoint that called `pg_switch_wal()` lost most of its rows](savepoint-is-streamed-as-a-transaction.md)
- Fixed: [A savepoint that had just begun was taken for aborted](savepoint-that-just-begins-is-taken-for-aborted.md)
- Fixed: [Rows were lost if a unique index that one transaction had switched off by hand later became the key](second-index-that-was-off-becomes-the-key.md)
- Fixed: [A second kept copy could have older commits than the first, or no readable table](second-kept-copy-is-useless.md)
- Fixed: [A slot that was past the switch of timelines hid a failover that had lost commits](slot-made-again-hides-a-lossy-failover.md)
- Fixed: [A slot that was moved to between the lost commit and the next landmark hid a restore, for good](slot-moved-a-little-hides-a-restore.md)
- Fixed: [`source remove` dropped another subscriber's slot](source-remove-drops-a-subscribers-slot.md)
- Fixed: [A standby's landmark at the very end of the last commit hid a restore, where the WAL could not be read](standbys-landmark-hides-a-restore.md)
- Fixed: [A replica deleted a store that it could not open](store-that-cannot-be-read-is-deleted-as-damaged.md)
- Fixed: [Rows were lost if the index of `REPLICA IDENTITY USING INDEX` is switched off by hand between two readings](switch-of-an-identity-index-is-taken-for-ddl.md)
- Fixed: [A table that was made in single-user mode never changed](table-made-in-single-user-mode-never-changes.md)
- Fixed: [A change of the catalog while the slot was being made lost a table's later rows](table-published-while-the-slot-is-made-loses-commits.md)
- Fixed: [A table that format 9 had copied was never counted](table-that-format-9-copied-is-never-counted.md)
- Fixed: [A table with no columns stopped every backup](table-with-no-columns-stops-every-backup.md)
- Fixed: [The 33rd table to halt was in no kept copy](thirty-third-halted-table-is-in-no-kept-copy.md)
- **Open:** [A `--trust-disk` that stays in a command line counts again for a disk from before its first use](trust-disk-that-stays-counts-for-an-older-disk.md)
- Fixed: [In EUC_JP, two rows whose keys had two codes for one character became one](two-keys-become-one-in-euc.md)
- Fixed: [With `pgoutput`, a table lost a field of a type that only an excluded table had held](type-of-an-excluded-table-loses-its-new-field.md)
- Fixed: [A savepoint whose transaction the WAL did not name lost its rows after a restart](unnamed-savepoint-is-lost-between-two-cursors.md)
- Fixed: [A slot that skipped commits was trusted if the WAL before it could not be read](unread-wal-before-a-standbys-slot-passes.md)
- Fixed: [One `UPDATE` moved a row twice, and under `REPEATABLE READ` wrote a row that its snapshot lacked](update-moves-a-row-twice.md)
- Fixed: [A view with a column called `variadic` broke at an upgrade, and so did every backup](upgrade-breaks-a-view-and-every-backup.md)
- Fixed: [After an upgrade, an old default failed inserts, and backups did not load](upgraded-default-makes-backups-that-do-not-load.md)
- Fixed: [Rows were lost if an index that was switched off by hand is renamed, moved or given an owner before the next reading](upkeep-of-an-index-is-taken-for-a-reindex.md)
- Fixed: [Rows were lost if `VACUUM FULL`, `CLUSTER` or a move gave a new file to an index that had been switched off by hand](vacuum-full-makes-an-unsound-index-a-key.md)
- Fixed: [`freshet verify` could undo a committed migration on the source](verify-destroys-a-table-on-the-source.md)
- Fixed: [A voter with an old control file led alone, beside its group](voter-with-an-old-control-file-leads-alone.md)
- **Open:** [Built-in voters whose disks are all old take writes until a follower reaches them](voters-on-old-disks-lead-until-a-follower-calls.md)
- Fixed: [Voters that were all put back to one snapshot took writes, though their followers were ahead](voters-on-one-snapshot-take-writes.md)
- Fixed: [With `--read wal`, commits were skipped after a restore of the source, or the decoder was stuck](wal-restored-source-skips-commits.md)
- Fixed: [A write by key read its row from the newest commits and its subqueries from an older snapshot](write-by-key-sees-half-a-commit.md)
- Fixed: [A waiting write took a new row for the deleted one that had had its key](write-takes-new-row-for-old.md)
- Fixed: [A wrong LSN from `pg_logical_emit_message` hid a restore](wrong-lsn-of-a-message-hides-a-restore.md)

## Wrong answers

- Fixed: [The built-in primary freed an advisory lock before its holder's commit showed](advisory-lock-is-freed-before-its-holders-commit-shows.md)
- Fixed: [An aggregate needed the caller's rights to its steps](aggregate-needs-the-callers-rights-to-its-steps.md)
- Fixed: [An aggregate of an outer column that its function ignores was over the wrong rows](aggregate-of-an-ignored-outer-column-is-over-the-wrong-rows.md)
- Fixed: [With an excluded column, a subquery's aliases named the next column](aliases-name-the-columns-of-a-star-that-lacks-one.md)
- Fixed: [An altered built-in configuration of text search was ignored](altered-text-search-is-ignored.md)
- Fixed: [`= ANY (ARRAY[…])` and `LIKE` found other rows of `citext` and `char`](any-of-an-array-is-taken-for-in.md)
- Fixed: [An array as a key of `CUBE` was `42601`, and comparing a time with an interval was `42883`](array-in-a-cube-is-called-a-mistake.md)
- Fixed: [A cast to an array of `name` or `"char"` was one to `text[]`](array-of-names-is-not-cut.md)
- Fixed: [An array of text that met an array of names kept the database's collation](array-of-text-beside-names-keeps-its-collation.md)
- Fixed: [An assignment to a variable runs a revoked cast to a length](assignment-runs-a-revoked-cast.md)
- **Open:** [While two restores of one database both run, `WAIT FOR LSN` on a replica of one can pass for an LSN of the other](bare-lsn-of-another-running-history-passes.md)
- Fixed: [With `pgoutput` behind a standby, a commit showed without the rows of an orphaned savepoint](behind-a-standby-a-commit-shows-without-its-orphaned-savepoint.md)
- Fixed: [A call of a quoted literal runs a function, where the source casts to a domain of that name](call-by-a-domains-name-is-not-taken-for-a-cast.md)
- Fixed: [`CASE` guarded nothing in a join with no equality](case-in-a-join-guards-nothing.md)
- Fixed: [A CASE with a dozen branches of subqueries was refused](case-of-a-dozen-subqueries-is-refused.md)
- Fixed: [A short-lived cast could leave the count of index entries as it was](cast-hides-in-the-count-of-entries.md)
- Fixed: [A short-lived cast was missed if it was made just as the decoder counted](cast-made-between-two-scans.md)
- Fixed: [Text that was cast to `name` was sorted by its bytes](cast-to-name-takes-the-c-collation.md)
- Fixed: [While a replica caught up, a cast to an enum used the labels of a later commit](cast-uses-labels-from-the-future.md)
- Fixed: [The catalog did not find a table by a name of over 63 bytes](catalog-misses-a-long-name.md)
- Fixed: [During a migration, `pg_class` was older than the tables in the same statement](catalog-older-than-the-tables-it-is-read-with.md)
- Fixed: [`source check` passed sources that the decoder cannot follow](check-passes-what-cannot-start.md)
- Fixed: [A restore that also set the clock back could hide the loss of a commit that had a replication origin](clock-set-back-hides-a-restore.md)
- Fixed: [Rows that `CLUSTER` lost stayed on replicas if its index was made and dropped at once](cluster-by-a-fleeting-index-loses-rows-unseen.md)
- Fixed: [A query with no table may name a collation in a closed schema](collation-in-a-closed-schema-passes-with-no-table.md)
- Fixed: [An outer column that only a subquery's subquery used was overlooked](column-in-a-subquery-of-a-subquery-is-missed.md)
- Fixed: [A computed column of a view failed for a row that a join drops](column-of-a-view-fails-for-a-row-that-is-dropped.md)
- Fixed: [`FETCH`, `EXECUTE` and `SHOW ALL` ignored their portal's row limit](commands-ignore-a-row-limit.md)
- **Open:** [New indexes, constraints and comments reach the catalog seconds late](comments-and-indexes-reach-the-catalog-late.md)
- Fixed: [`COMMIT AND CHAIN` gave an error for a commit that had taken effect](commit-and-chain-denies-a-commit.md)
- Fixed: [The rows of a chunk vanished when TimescaleDB compressed it](compressed-chunks-vanish.md)
- Fixed: [A concatenated key was lost in a longer label](concatenated-key-is-lost-in-a-longer-label.md)
- Fixed: [A condition on a join's key can fail for a value of the other table](condition-on-a-join-key-fails-for-the-other-table.md)
- Fixed: [A cast failed for rows that a `MATERIALIZED` query, `OFFSET 0` or `EXCEPT` had left out](condition-passes-a-fence.md)
- Fixed: [`<<= ANY` and `@> ANY` were syntax errors](containment-with-any-is-a-syntax-error.md)
- Fixed: [`COPY` accepted mixed line endings](copy-accepts-mixed-line-endings.md)
- Fixed: [`COPY` blamed the table for a missing schema](copy-blames-the-table-for-a-missing-schema.md)
- Fixed: [A cascaded standby was given up for one dropped connection, and a stopped one awaited beside another sender](count-of-senders-misjudges-a-standby-with-no-slot.md)
- Fixed: [A count by an index with `INCLUDE` took equal keys for the same value](count-takes-equal-keys-for-the-same-value.md)
- Fixed: [Counting `pg_terminate_backend` ended no session](counted-terminations-end-no-session.md)
- Fixed: [A crash of the source repeated a commit that was older than the slot](crash-repeats-a-commit-older-than-the-slot.md)
- Fixed: [A cursor did not wait for a function that had just been replaced](cursor-does-not-wait-for-a-replaced-function.md)
- Fixed: [A driver could not read an opaque column through `FETCH` or `EXECUTE`](cursors-refuse-opaque-columns-to-drivers.md)
- Fixed: [A database's default isolation level and timeouts were dropped](databases-isolation-level-is-ignored.md)
- Fixed: [A database's `plpgsql.variable_conflict` was ignored](databases-variable-conflict-is-ignored.md)
- Fixed: [`date_part` of a date followed the session's time zone](date-part-of-a-date.md)
- Fixed: [DDL in a schema that does not exist gave `42P01`, not `3F000`](ddl-blames-the-table-for-a-missing-schema.md)
- Fixed: [`DROP TABLE … CASCADE` dropped a view that never read the table, and `ALTER TABLE` accepted a view](ddl-mistakes-a-view.md)
- Fixed: [The decoder followed a stale copy of its primary](decoder-prefers-a-stale-clone-to-its-primary.md)
- Fixed: [An unused `WINDOW` on a denied column, and names in a closed schema, are answered](denied-name-passes-where-it-is-not-read.md)
- Fixed: [A table that Citus had distributed had other rows](distributed-table-has-other-rows.md)
- **Open:** [After a restore of the source, replicas showed lost commits until a decoder connected](documented-lost-commits-after-restore.md)
- Fixed: [An object that came and went between two readings of the catalog was never seen](documented-short-lived-objects.md)
- Fixed: [`verify` said "agrees" having compared nothing](documented-verify-passes-unread-tables.md)
- Fixed: [A domain's parameter called its base type's overload](domain-parameter-calls-its-base-types-overload.md)
- Fixed: [A domain's new constraint reached functions late](domains-constraint-reaches-functions-late.md)
- Fixed: [A restart of the decoder forgot that the sequences were in doubt](doubt-about-sequences-ends-with-the-decoder.md)
- Fixed: [In a block with a handler, a query is refused for an error in a branch that the source drops](dropped-branch-beside-a-handler-is-refused.md)
- Fixed: [After `DROP COLUMN`, a report showed another column's values](dropped-column-read-from-cache.md)
- Fixed: [A decoder that had lost its disk told replicas nothing of a restore while the source was unfit](emptied-decoder-and-unfit-source-hide-a-restore.md)
- Fixed: [A decoder that had lost its disk left lost commits shown for 30 s, while it waited for its partner](emptied-decoder-leaves-lost-commits-shown.md)
- Fixed: [An emptied table kept its rows after a move](emptied-table-keeps-its-rows-after-a-move.md)
- Fixed: [With endless patience, an old primary that had answered once was not awaited when it went down](endless-patience-forgets-an-old-primary.md)
- Fixed: [An enum from single-user mode never got a new label, and reading one broke the connection](enum-from-single-user-mode-breaks-the-connection.md)
- Fixed: [From PostgreSQL 17 on, `E'\v'` was still read as the letter](escape-v-is-read-as-a-letter.md)
- Fixed: [An excluded column was taken for a function](excluded-column-is-taken-for-a-function.md)
- Fixed: [The name of an excluded column silently meant another column](excluded-name-means-another-column.md)
- Fixed: [An `EXISTS` with `LIMIT $1` computed its outputs](exists-with-a-bound-limit-runs-its-outputs.md)
- Fixed: [Replicas went on showing lost commits for as long as sessions failed before their verdict](failed-session-hides-a-restore.md)
- Fixed: [Behind one address, no commit waited for a standby](failover-behind-one-address-takes-back-shown-commits.md)
- Fixed: [A failover that lost commits went unnoticed while a copy of all tables was pending](failover-during-a-pending-copy-hides-lost-commits.md)
- Fixed: [With `--read wal`, a failover to a standby that had half of a record was taken for a loss of commits](failover-inside-a-record-costs-a-copy.md)
- **Open:** [Replicas show commits that a failover loses, if the promoted standby had stopped or was five seconds behind](failover-loses-commits-that-replicas-showed.md)
- Fixed: [A replica that a restarted decoder could not serve warned of lost commits](false-warning-of-lost-commits.md)
- Fixed: [Comparing a date past the year 294276 with a timestamp was `22008`](far-date-cannot-be-compared-with-a-timestamp.md)
- Fixed: [A row variable's name was taken for a label or a table](field-of-a-parameter-is-taken-for-another-parameter.md)
- Fixed: [Finding no row violated a `NOT NULL` domain](finding-no-row-violates-a-not-null-domain.md)
- Fixed: [Under READ COMMITTED, a write that followed a moved row could get `40001`](followed-row-fails-under-read-committed.md)
- Fixed: [A following voter passed a position that a restore had lost](follower-passes-a-position-that-a-restore-lost.md)
- Fixed: [`WHERE` did not guard a fourth `LATERAL` subquery](fourth-lateral-loses-its-guard.md)
- Fixed: [A frame a few words after a cast literal was `42601`](frame-after-a-cast-literal-is-a-syntax-error.md)
- Fixed: [A view was refused if its frame's offset had a type of several words](frame-offset-of-a-longer-type-is-not-read.md)
- Fixed: [As a fresh copy ended, a replica said that its tables did not exist](fresh-copy-is-ready-before-it-shows.md)
- Fixed: [A decoder or a replica with a full disk took no notice of a restore](full-disk-hides-a-restore.md)
- Fixed: [A decoder with a full disk took no notice of a restore if its source was a standby](full-disk-hides-a-restore-of-a-standby.md)
- Fixed: [A function that had waited past `CREATE OR REPLACE` called the old body](function-calls-an-old-body-after-its-wait.md)
- Fixed: [A function did not cut a `name` or a `"char"`](function-does-not-cut-a-name-or-a-char.md)
- Fixed: [A function in SQL was given a row without its excluded column](function-gets-a-row-without-its-excluded-column.md)
- Fixed: [A function had a composite type's old field after the commit](function-has-a-composites-old-field-after-the-commit.md)
- Fixed: [A function ignored `plpgsql.extra_errors`](function-ignores-its-extra-errors.md)
- Fixed: [A function in `FROM` failed for arguments of two collations](function-in-from-fails-for-two-collations.md)
- Fixed: [A function was told that a replica had passed a position, and then read older rows](function-is-told-a-position-beyond-its-snapshot.md)
- Fixed: [A function of one table's row took the row of another table with the same columns](function-takes-the-row-of-another-table.md)
- Fixed: [A call of one argument is refused if a type in any schema has its function's name](function-with-a-types-name-is-refused.md)
- Fixed: [Text made from a function's `"char"` had the collation `C`](functions-char-gives-its-text-the-c-collation.md)
- Fixed: [A generated column was computed without its writer's settings](generated-column-depends-on-writers-settings.md)
- Fixed: [A stored column with `AT TIME ZONE` is computed without its writer's `timezone_abbreviations`](generated-column-with-a-writers-abbreviation.md)
- Fixed: [`GREATEST` and `LEAST` of `char(n)` compared the padding](greatest-of-char-compares-the-padding.md)
- Fixed: [`GROUP BY (name)` took the output's name before the column's](group-by-a-name-in-parentheses.md)
- Fixed: [Guarded expressions failed, with an error that blamed the data](guarded-expressions-fail.md)
- Fixed: [Every error of a `RETURN QUERY` was taken for doubtful](handler-around-return-query-catches-nothing.md)
- Fixed: [A handler caught the error of a date that the source reads](handler-catches-a-date-that-the-source-reads.md)
- **Open:** [A handler catches the error of a set's later row, which the source never makes](handler-catches-a-later-row-of-a-set.md)
- Fixed: [A handler caught the error of a row that the source skips](handler-catches-a-row-that-the-source-skips.md)
- Fixed: [A handler caught an error in an operand that the source never computes](handler-catches-an-error-that-the-source-folds-away.md)
- Fixed: [A handler caught the error of a text that the source reads](handler-catches-input-that-the-source-reads.md)
- **Open:** [A function's handler may run where the source's planner drops the failing call, or be skipped where that evaluates it](handler-goes-by-another-plan-than-the-sources.md)
- Fixed: [A handler did not run for an error that the source has in planning](handler-misses-an-error-of-planning.md)
- Fixed: [A handler that only logged `MESSAGE_TEXT` was refused](handler-that-only-logs-the-message-is-refused.md)
- Fixed: [A function that ignores a set-returning argument gave three rows for one](ignored-set-argument-gives-extra-rows.md)
- Fixed: [A setting that a function in an index had changed spoiled the copied values](index-function-changes-copied-values.md)
- Fixed: [An index on an expression with 0 served one with -0](index-is-taken-for-an-expression-with-minus-zero.md)
- Fixed: [An index of a float's text missed rows while `extra_float_digits` was under 1](index-of-a-floats-text-misses-rows.md)
- Fixed: [An index on a function was built in UTC](index-on-a-function-is-built-in-utc.md)
- Fixed: [An index that was made invalid first, and unready afterwards, stayed a key](index-switched-off-in-two-steps-goes-unseen.md)
- Fixed: [A variable of a domain of `information_schema` is not checked](information-schemas-domain-is-not-checked.md)
- Fixed: [Columns of the information schema's types are refused under `bytea_output = escape` or ISO intervals](information-schemas-types-are-refused-under-other-styles.md)
- Fixed: [An inlined `BETWEEN` drew its argument twice](inlined-between-draws-its-argument-twice.md)
- Fixed: [A count that copies kept interrupting switched off the check for repeated keys](interrupted-count-switches-off-the-check-for-repeated-keys.md)
- Fixed: [An ISO interval differed by a microsecond](iso-interval-is-rounded-otherwise.md)
- Fixed: [A job that was resumed twice repeated its rows](job-resumed-twice-repeats-its-rows.md)
- Fixed: [A join beside a lateral saw a table that is out of scope](join-beside-a-lateral-sees-a-table-that-is-out-of-scope.md)
- Fixed: [A join's condition did not guard its subqueries](join-condition-guards-no-subquery.md)
- Fixed: [An inner `USING` join showed the wrong side of an `interval minute`](join-using-ignores-a-hidden-precision.md)
- Fixed: [An inner `USING` or `NATURAL` join showed the wrong side's value](join-using-shows-the-wrong-side.md)
- Fixed: [`json_agg` of a function's rows lacked its line breaks](json-agg-of-a-functions-rows-lacks-its-line-breaks.md)
- Fixed: [`json_agg` of an outer query's whole row was aggregated in the subquery](json-agg-of-an-outer-row.md)
- Fixed: [A JSON array was expanded before its guard](json-array-is-expanded-before-its-guard.md)
- Fixed: [The JSON of `pg_index` had its columns as a string](json-of-an-index-has-its-columns-as-a-string.md)
- Fixed: [`jsonb_to_record` of NULL dropped the row](json-to-record-of-null-drops-the-row.md)
- Fixed: [A JSON view was refused for an excluded column that it does not use](json-view-without-the-excluded-column-is-refused.md)
- Fixed: [Outside UTF-8, a computed `jsonb` had its keys in another order, and a long name was cut elsewhere](jsonb-orders-its-keys-by-utf-8.md)
- Fixed: [A key that returned beside a `GRANT` left a row doubled](key-that-returns-beside-a-grant-doubles-a-row.md)
- Fixed: [A replica that was behind went on showing lost commits, and more of them, after the decoder had found the loss](lagging-replica-shows-lost-commits.md)
- Fixed: [A hand-over that arrived late elected a leader within the old one's lease](late-hand-over-ends-a-lease.md)
- Fixed: [A `LATERAL` subquery was refused if only its own subqueries used the tables before it](lateral-with-only-inner-references-is-refused.md)
- Fixed: [A change of `lc_monetary` left old rows as they were](lc-monetary-change-leaves-old-rows.md)
- Fixed: [A leading `set_config` reached an aggregate too early](leading-set-config-reaches-an-aggregate-too-early.md)
- Fixed: [A deposed leader answered stale reads if its `--election-timeout` was longer than the others'](lease-outlasts-the-others-timeout.md)
- Fixed: [`pg_cancel_backend` beneath an outer `LIMIT` was refused](limited-cancel-query-is-refused.md)
- Fixed: [`char(3) IN ('a'::name, ' ')` gave a row too many](list-of-a-name-and-a-character-gives-an-extra-row.md)
- Fixed: [A literal beside an array of a domain was not rounded](literal-beside-an-array-of-a-domain.md)
- Fixed: [A literal in a polymorphic call skipped its domain's precision and check](literal-skips-the-domain-of-a-polymorphic-call.md)
- Fixed: [`LOCK TABLE` needed no grant](lock-table-needs-no-grant.md)
- Fixed: [A setting in a login's options kept its backslashes](login-options-keep-their-backslashes.md)
- Fixed: [A login trigger finds in `pg_settings` the old value of what it has just set](login-trigger-reads-old-pg-settings.md)
- Fixed: [A lone `OUT` parameter of a row type was its first field](lone-out-parameter-of-a-row-type-is-its-first-field.md)
- Fixed: [A long chain of correlated subqueries was refused](long-chains-of-subqueries-are-refused.md)
- Fixed: [A long text was cut to a `name` by the bytes of UTF-8, whatever the source's encoding](long-names-ignore-the-encoding.md)
- Fixed: [A long value that was written to `information_schema` could go to another table's row](long-value-of-the-information-schema-goes-to-another-row.md)
- Fixed: [Replicas showed lost commits for 30 s more if the active decoder was lost with the primary](lossy-failover-with-a-decoder-lost-shows-lost-commits.md)
- Fixed: [Behind a standby, replicas show without end the commits that its restored primary has lost](lost-commits-show-without-end-behind-a-standby.md)
- Fixed: [A kept call ran a body that a restore had lost](lost-function-still-runs-after-a-restore.md)
- Fixed: [A lost migration showed for as long as the fresh copy lasted](lost-migration-is-shown-during-the-fresh-copy.md)
- Fixed: [A materialized view did not hide a view of its name](materialized-view-does-not-hide-a-view.md)
- Fixed: [Behind a standby, `max_staleness` went by the wrong primary after a failover](max-staleness-passes-behind-a-standby-that-was-left-behind.md)
- Fixed: [`max_staleness` passed on the old primary for a second after its address had moved](max-staleness-passes-on-the-old-primary.md)
- Fixed: [Behind a standby whose primary is not in the URL, `max_staleness` trusted two servers' clocks](max-staleness-trusts-two-servers-clocks.md)
- Fixed: [The mirror misprinted a view, and missed new roles](mirror-gives-wrong-catalog-answers.md)
- Fixed: [An aggregate whose moving form disagrees with its plain form gives the plain form's result](moving-aggregate-uses-its-plain-form.md)
- Fixed: [A `name` was compared as text after `unnest` and some aggregates](name-becomes-text-in-unnest.md)
- Fixed: [In EUC_JP, a name with the rarer of two codes for a character was taken for the other](name-with-two-codes-is-taken-for-its-twin.md)
- Fixed: [A table that existed got `42P01`, just after its namesake was dropped](namesake-called-missing.md)
- Fixed: [A function outside the search path closed its built-in namesake](namesake-off-the-path-closes-a-built-in.md)
- Fixed: [A table with an excluded one's columns is excluded too, if it is made and given an owner while no decoder runs](never-renamed-table-is-taken-for-an-excluded-one.md)
- Fixed: [A new sequence "did not exist" for a moment](new-sequence-does-not-exist.md)
- Fixed: [With `max_source_silence = 0`, a wait could pass too soon after a restore](no-bound-on-silence-skips-the-proof-of-a-wait.md)
- Fixed: [A NULL among a function's rows became a row of NULLs](null-row-of-a-set-becomes-a-row-of-nulls.md)
- Fixed: [After a restore, `\d` failed on every new table, and a driver found no columns in it](oid-outgrows-32-bits.md)
- Fixed: [A decoder with an old disk left lost commits shown for 30 s, while it waited for its partner](old-decoder-leaves-lost-commits-shown.md)
- Fixed: [`ON CONFLICT` straight after a select list was a syntax error](on-conflict-after-a-select-list.md)
- Fixed: [An open transaction went on reading commits that the source had lost](open-transaction-reads-lost-commits.md)
- Fixed: [`(SELECT … LIMIT n) ORDER BY x` limited before it sorted](order-by-after-a-limit-in-parentheses.md)
- Fixed: [`ORDER BY current_schema` meant an output of that name](order-by-current-schema-means-an-output.md)
- Fixed: [Aggregates with one `ORDER BY` paired the values of different rows](ordered-aggregates-mix-rows.md)
- Fixed: [A login to another database got the followed one's rows](other-databases-name-gets-these-rows.md)
- Fixed: [Text functions were computed as UTF-8, whatever the source's encoding](other-encodings-give-wrong-text-functions.md)
- Fixed: [After a restore and the loss of the decoder's stream, a replica showed lost commits for some seconds more](outdated-store-shows-lost-commits-for-seconds.md)
- Fixed: [A condition on a numeric key failed before its guard in `HAVING`](outer-condition-runs-before-havings-guard.md)
- Fixed: [An outer `LIMIT` ended every session](outer-limit-ends-every-session.md)
- Fixed: [An outer table's `*` in a subquery is `42P01`](outer-tables-star-is-called-missing.md)
- Fixed: [A user's aggregate took distinct values before their conversion](own-aggregate-takes-distinct-values-before-their-conversion.md)
- Fixed: [A row variable ignored its type's own cast](own-cast-is-ignored-for-a-row-variable.md)
- Fixed: [A literal default was read again by each session that inserts](own-defaults-are-read-again.md)
- Fixed: [A table that only replicas have hid the source's table of that name](own-table-of-a-replica-hides-a-users.md)
- Fixed: [With `pg_catalog` late in the search path, a built-in configuration of text search stood in for the source's own](own-text-search-configuration-hides-no-built-in-one.md)
- Fixed: [A page called its function for rows past its limit](page-calls-its-function-for-rows-past-the-limit.md)
- Fixed: [Paging changed which rows `DISTINCT ON` kept](paging-changes-the-rows-of-distinct-on.md)
- Fixed: [A parameter in a `FILTER` lost its time of day](parameter-in-a-filter-loses-its-time-of-day.md)
- Fixed: [A parameter that took a domain was rounded for only one of its uses](parameter-is-not-given-the-domain-of-its-call.md)
- Fixed: [A parameter that was declared as `"char"` or `name` kept all its text](parameter-of-a-short-string-type-is-not-cut.md)
- Fixed: [A function's parameter named `tableoid` or `"$1"` was taken for something else](parameter-passes-for-a-system-column.md)
- Fixed: [A parameter that a subquery shares could not have two integer types beside it](parameter-shared-with-a-subquery.md)
- Fixed: [A function in a parenthesised join did not see the table before it](parenthesised-join-does-not-see-the-table-before-it.md)
- Fixed: [The parser read some rare forms otherwise than PostgreSQL](parser-reads-rare-forms-otherwise.md)
- Fixed: [`%TYPE` lost its column's precision](percent-type-loses-its-columns-precision.md)
- Fixed: [`%TYPE` needed a grant on its table](percent-type-needs-a-grant-on-its-table.md)
- Fixed: [`pg_dump` 18 could not dump a replica](pg-dump-18-fails.md)
- Fixed: [`'2024-01-05 03:00 PM+02'` was read, and stored, as another time](pm-is-taken-for-a-time-zone.md)
- Fixed: [A policy that compares a column of the type `name` was refused](policy-on-a-column-of-names-is-refused.md)
- Fixed: [A policy that reads an unset setting through a helper was refused](policy-with-a-settings-helper-is-refused.md)
- Fixed: [A polymorphic function refused a domain over an array](polymorphic-function-refuses-a-domain-over-an-array.md)
- Fixed: [Floats lost digits behind a pooler that dropped a setting](pooler-drops-a-setting-and-floats-lose-digits.md)
- Fixed: [`?port=` led to another server](port-parameter-leads-to-another-server.md)
- Fixed: [A prepared FETCH kept the column names of an earlier cursor](prepared-fetch-keeps-the-last-cursors-names.md)
- Fixed: [A prepared range moved with the time zone](prepared-range-moves-with-the-time-zone.md)
- **Open:** [A prepared statement at once reads a new table that hides its own](prepared-statement-reads-a-table-that-hides-its-own.md)
- Fixed: [A view's printed text takes a table for its `WITH` query of the same name](printed-view-takes-a-table-for-its-with-query.md)
- Fixed: [A privilege was NULL after its table was swapped](privilege-is-null-after-a-table-is-swapped.md)
- Fixed: [A promotion hid a restore that came before it](promotion-hides-a-restore.md)
- Fixed: [A literal beside a `name` lost its collation when a short query became a report](query-that-becomes-a-report-loses-a-names-collation.md)
- Fixed: [A random aggregate was drawn once for equal groups](random-aggregate-is-drawn-once-for-equal-groups.md)
- Fixed: [`random()` was drawn twice where the binder copies an operand](random-is-drawn-twice.md)
- Fixed: [A random sample of groups had wrong counts and sums](random-sample-moves-below-groups.md)
- Fixed: [Some rare valid syntax, such as `TABLE t` in a subquery, was `42601`](rare-syntax-is-called-a-mistake.md)
- Fixed: [A row constructor's record had other field names](record-of-a-row-constructor-has-other-field-names.md)
- Fixed: [A recursion in more parentheses read the table of its name](recursion-in-parentheses-reads-the-table.md)
- Fixed: [A recursion that joined a view with a subquery was refused](recursion-that-joins-a-subquery-is-refused.md)
- Fixed: [A recursion of 33 reports was called endless](recursion-through-a-query-ends-at-32-levels.md)
- Fixed: [A recursive `UNION` lost rows](recursive-union-loses-rows.md)
- Fixed: [Values of `regconfig` were shown under another name, and a deleted row stayed](regconfig-values-go-wrong.md)
- Fixed: [A pattern ignored case by the ICU locale's rules](regex-ignores-case-by-the-icu-locales-rules.md)
- **Open:** [A key that a broken index lets in twice shows as one row, until the replica next counts its table](repeated-key-is-folded-until-the-next-count.md)
- Fixed: [A subquery that was repeated as a key was not taken for it](repeated-subquery-is-not-taken-for-its-key.md)
- Fixed: [A replica went back in time when the decoder turned to a standby that lagged](replica-goes-back-in-time-behind-another-standby.md)
- Fixed: [With a decoder on each side of a cut, a replica went back to the old primary](replica-goes-back-to-the-old-primary.md)
- Fixed: [With `pgoutput`, a replica showed a commit of whose record the standby had only half](replica-shows-a-commit-of-which-the-standby-has-half.md)
- **Open:** [A replica that starts may lack the commits of a standby that was promoted out of the decoder's reach](replica-starts-beside-a-silent-successor.md)
- Fixed: [A replica that waited for room, with no transaction open, heard of no restore](replica-that-waits-for-room-hears-nothing.md)
- Fixed: [Replicas went back to a stale standby when the followed one was down](replicas-go-back-when-the-followed-standby-is-down.md)
- Fixed: [A report is refused if its view reads a table whose every column is excluded](report-on-a-view-that-counts-a-wholly-excluded-table-is-refused.md)
- Fixed: [After a restore that went back over 1 GB of WAL, replicas showed the lost commits for good](restore-far-back-never-reaches-replicas.md)
- Fixed: [A restore from a dump goes unnoticed if the URL names a second host](restore-from-a-dump-goes-unnoticed-with-two-hosts.md)
- Fixed: [A restore of the source that lost only a migration went unnoticed](restore-that-loses-only-a-migration-goes-unnoticed.md)
- Fixed: [After a restore with no slot, replicas showed lost commits though the decoder had connected](restored-source-lost-commits-still-shown.md)
- Fixed: [A restored voter did not refuse a position that the restore had lost](restored-voter-does-not-refuse-a-lost-position.md)
- Fixed: [`width_bucket`, `corr`, intervals and `to_char` gave another version's results](results-of-other-versions.md)
- Fixed: [A resumed reload doubled the rows whose keys it changed](resumed-reload-doubles-rekeyed-rows.md)
- Fixed: [`RETURN QUERY` lost its rows before a caught error](return-query-loses-its-rows-before-a-caught-error.md)
- Fixed: [A `name` or a `"char"` that a function returned was sorted and compared as text](returned-name-sorts-as-text.md)
- Fixed: [PL/pgSQL's `RETURN` converted a row whose fields had other types](returned-row-is-cast-to-the-result.md)
- Fixed: [A returned row was printed in the function's time zone](returned-row-is-printed-in-the-functions-time-zone.md)
- Fixed: [A function's rows lost their columns' collations](returned-rows-lose-their-columns-collations.md)
- Fixed: [A revoked built-in function closed queries that never call it](revoked-built-in-closes-what-never-calls-it.md)
- Fixed: [A revoked `pg_options_to_table` still runs](revoked-catalog-helper-still-runs.md)
- Fixed: [A cast to a column's own precision was a second key of grouping sets](rounded-key-of-grouping-sets-is-a-second-key.md)
- Fixed: [A cast to a row kept what its fields cut](row-cast-in-a-function-keeps-what-its-fields-cut.md)
- Fixed: [`SELECT z FROM (SELECT) z` was `42703`](row-of-no-columns-does-not-exist.md)
- Fixed: [A row stayed that `pg_surgery` had removed in the transaction that rewrote its table](row-removed-by-pg-surgery-after-a-rewrite-stays.md)
- Fixed: [A row stayed that `pg_surgery` had removed in a savepoint of the job that loaded it](row-removed-by-pg-surgery-in-a-savepoint-stays.md)
- Fixed: [A row that `pg_surgery` had removed stayed](row-removed-by-pg-surgery-stays.md)
- Fixed: [A row could take a long value of another table](row-takes-the-long-value-of-another-table.md)
- Fixed: [A column of an unfollowed table's row type kept a dropped field](row-type-of-unfollowed-table.md)
- Fixed: [A row with a field of a domain could not be built](row-with-a-domain-field-cannot-be-built.md)
- Fixed: [A row with no key reached a function as NULL](row-without-a-key-reaches-a-function-as-null.md)
- Fixed: [Rows that `CLUSTER` drops through a broken index stayed on replicas](rows-that-cluster-drops-stay-on-replicas.md)
- Fixed: [Rows that `CLUSTER` loses stay in a table with no key, if its index is dropped at once](rows-that-cluster-loses-stay-if-its-index-is-dropped.md)
- Fixed: [Rows that PostgreSQL's `CLUSTER` loses stayed on replicas](rows-that-cluster-loses-stay-on-replicas.md)
- Fixed: [Rows with an `interval(3)` were refused](rows-with-an-interval-of-a-precision-are-refused.md)
- Fixed: [A safe cast was refused for the word `unknown`](safe-cast-fails-for-the-word-unknown.md)
- Fixed: [As a leader was deposed, `ROLLBACK TO` said that an existing savepoint did not exist](savepoint-vanishes-at-failover.md)
- Fixed: [The search for the last commit could wait 30 s, while replicas showed what the source had lost](search-for-the-last-commit-waits-30-s.md)
- Fixed: [A second plan ran a query again that had already acted](second-plan-acts-twice.md)
- Fixed: [`SELECT INTO` caught the error of a later row](select-into-catches-an-error-of-a-later-row.md)
- Fixed: [One reader's condition narrowed a `NOT MATERIALIZED` query for its other readers](self-joined-with-query-loses-rows.md)
- Fixed: [has_table_privilege was false for every sequence](sequence-has-no-table-privilege.md)
- Fixed: [Just after a restore of the source, a sequence had its value from the lost history](sequence-of-a-lost-history-outlasts-a-restore.md)
- Fixed: [`VALUES`, series and recursions lost their order under a correlated `LIMIT`](series-and-values-lose-their-order.md)
- Fixed: [The rows that a `LIMIT` took of a series came in another order](series-loses-its-order-after-a-limit.md)
- Fixed: [A `LIMIT` took any rows of a series or of `VALUES` beside a correlated subquery](series-loses-its-order-beside-a-subquery.md)
- Fixed: [A restored server that allowed no sender left lost commits showing](server-with-no-sender-hides-a-restore.md)
- Fixed: [After a rollback, a session saw less than it had just seen](session-goes-back-after-rollback.md)
- Fixed: [`set_config` beside `OFFSET` set nothing, and a call that was only planned set something](set-config-in-a-skipped-row-sets-nothing.md)
- Fixed: [`set_config` took effect late, or not at all](set-config-is-late-or-dropped.md)
- Fixed: [A statement or cursor misses a change of `quote_all_identifiers`](set-config-misses-quote-all-identifiers.md)
- Fixed: [`set_config` of a subquery was refused beside `LIMIT 1`](set-config-of-a-subquery-with-limit-is-refused.md)
- Fixed: [A setting in the server's files passed for unset](setting-in-unread-files-passes-for-unset.md)
- Fixed: [`current_setting` gave a function's `SET` clause as it was written](setting-of-a-function-is-shown-as-written.md)
- Fixed: [A short answer had no second plan if a join's condition was more than equalities](short-answer-of-some-joins-has-no-second-plan.md)
- Fixed: [Behind a standby, a cast whose transaction was open during a reading could come and go unseen](short-lived-cast-unseen-on-a-standby.md)
- **Open:** [With a polled catalog, a short-lived type or schema can go unseen](short-lived-type-can-go-unseen.md)
- Fixed: [`id>-1` was refused](sign-after-an-operator-is-refused.md)
- Fixed: [A primary that died in silence made replicas show commits that its standby lacked](silent-primary-makes-replicas-show-lost-commits.md)
- Fixed: [In a block with a handler, a cast that an expression never reached was refused](simple-expression-beside-a-handler-is-refused.md)
- Fixed: [Replicas apply the policies of a table from single-user mode, which the source ignores](single-user-tables-policy-is-applied-only-by-replicas.md)
- Fixed: [Eighteen rare forms gave another answer than the source's](small-differences.md)
- Fixed: [Some statements that PostgreSQL rejects, such as `1 < 2 < true`, are answered](some-invalid-statements-are-answered.md)
- Fixed: [A literal that its arm of a `UNION` sorts by took the other arm's type](sorted-literal-takes-the-other-arms-type.md)
- Fixed: [A sorted `RETURN QUERY` lost the rows before a caught error](sorted-return-query-loses-rows-before-a-caught-error.md)
- Fixed: [The source's own `==`, `count` and `date` were taken for built-in ones](source-definitions-go-unnoticed.md)
- Fixed: [A setting that only the source has, such as `wal_level`, is `42704` and not `0A000`](sources-setting-is-called-unknown.md)
- Fixed: [A spelled-out star read another column](spelled-out-star-reads-another-column.md)
- Fixed: [A join that spilled ignored `ORDER BY`](spilled-join-ignores-order-by.md)
- Fixed: [`SQLERRM` had the replica's own words](sqlerrm-has-the-replicas-own-words.md)
- Fixed: [A `pg_lsn` that came from a subquery or `WITH` compared as text](stale-replica-says-it-has-passed-a-position.md)
- Fixed: [A `RETURN` body lost its domain's collation](standard-body-loses-its-domains-collation.md)
- Fixed: [A bound body needed `USAGE` on its schemas](standard-body-needs-usage-on-its-schemas.md)
- Fixed: [A function's body in the standard's form took its arguments' collation](standard-body-takes-its-arguments-collation.md)
- Fixed: [A standby that was always a second behind was never waited for](standby-a-second-behind-is-never-waited-for.md)
- Fixed: [A standby that stalled as the decoder reconnected was given up in silence](standby-is-given-up-in-silence-at-a-reconnection.md)
- Fixed: [A standby of another history counted as having received our commits](standby-of-another-history-counts-as-having-received.md)
- Fixed: [`r.*` in a function was taken for a table's columns, where `r` is a variable](star-of-a-variable-is-taken-for-a-tables.md)
- Fixed: [A function's `*` was refused for another table's excluded column](star-of-another-table-is-refused-in-a-function.md)
- Fixed: [A replica that started behind a lagging standby answered without earlier commits](starting-replica-answers-behind-a-lagging-standby.md)
- Fixed: [A `FOR UPDATE` portal that locks step by step tested each row twice](stepping-portal-tests-rows-twice.md)
- **Open:** [`max_staleness` passes a stale answer on a machine whose clocks have all stood still](stopped-clocks-pass-max-staleness.md)
- Fixed: [A streamed read with a costly filter or output ran past its timeout](streamed-read-overruns-its-timeout.md)
- Fixed: [A voter that had stopped taking the log was called healthy and spare](stuck-voter-counts-as-spare.md)
- Fixed: [A subquery that is a key of `GROUP BY` was `42803` in `HAVING`, or within an output](subquery-key-is-found-only-in-the-select-list.md)
- Fixed: [A subquery with `UNION` or `*` lost its column's name, so `ORDER BY` took another column](subquery-loses-its-columns-name.md)
- Fixed: [A write's subquery took an inner table for the written row's column of the same name](subquery-takes-a-table-for-the-rows-column.md)
- Fixed: [After its machine was suspended, an old leader or a replica answered stale reads](suspended-machine-answers-stale.md)
- Fixed: [With `pgoutput`, a table of another access method went stale, or refused inserts on the source](table-of-another-method-goes-stale.md)
- Fixed: [`pg_trgm.similarity_threshold` was not taken from the server's file](threshold-of-similarity-in-the-servers-file-is-not-taken.md)
- Fixed: [`avg` and `date_trunc` of a time were `42883`](time-is-not-taken-for-an-interval.md)
- Fixed: [A later timeline still hid a restore, from a decoder that was briefly away or could not read the WAL](timeline-hides-a-restore.md)
- Fixed: [`to_json` ignored an enum's own cast](to-json-ignores-an-enums-own-cast.md)
- Fixed: [A select list could not begin with a column named `top`](top-is-taken-for-a-keyword.md)
- Fixed: [A threshold of `pg_trgm` was empty after a reset, and had no bounds](trigram-threshold-is-empty-after-a-reset.md)
- Fixed: [`ts_rank` differed in its last digits behind PostgreSQL 19](ts-rank-differs-behind-19.md)
- Fixed: [A copy that ran beside the source could pass for its promoted standby](twin-passes-for-a-clean-failover.md)
- Fixed: [Two policies with two overloads of one function closed their table](two-policies-with-two-overloads-close-the-table.md)
- Fixed: [A restore with its clock set back, and then a second restart, can hide the loss of a commit that has a replication origin](two-restarts-and-a-clock-hide-a-restore.md)
- Fixed: [Two restores of one history gave out the same positions, and `WAIT FOR LSN` passed on a replica of the one that was given up](two-restores-meet-by-chance.md)
- Fixed: [`-+2^2` was -4](two-signs-before-a-power.md)
- Fixed: [A type that was altered after a load kept its old values](type-altered-after-a-load-keeps-old-values.md)
- Fixed: [With `pgoutput`, a short-lived type was missed if a dead index entry went as its own came](type-hides-in-the-count-of-entries.md)
- Fixed: [Replicas showed lost commits while the new primary failed the server's check](unfit-new-primary-leaves-lost-commits-shown.md)
- Fixed: [Replicas went on showing lost commits while a restored standby was unfit, unless the URL asked for a standby](unfit-standby-hides-a-restore.md)
- Fixed: [`UNION ALL` gave the rows of whichever arm was ready first](union-all-gives-its-default-first.md)
- Fixed: [A `UNION` took a bare parameter for text](union-takes-a-parameter-for-text.md)
- Fixed: [A unique index of another equality skipped the sort](unique-index-of-another-equality-skips-the-sort.md)
- Fixed: [A table whose rows an unknown extension keeps was shown with only its heap's](unknown-extension-keeps-a-tables-rows.md)
- Fixed: [An unread call or cast failed for a row that the source never reaches](unread-column-now-fails-for-rows-never-reached.md)
- Fixed: [An unread column with a revoked built-in function closes its view](unread-column-with-a-revoked-built-in-closes-its-view.md)
- Fixed: [A view's unread column needs the right to its function](unread-column-with-a-revoked-function-closes-its-view.md)
- Fixed: [An unrelated migration aborted a report on a view](unrelated-migration-aborts-a-report-on-a-view.md)
- Fixed: [An unused window's keys were never computed](unused-windows-keys-are-not-computed.md)
- Fixed: [A table was counted only after an insert](updates-and-deletes-start-no-count.md)
- Fixed: [An upgrade from 0.1.0 changed a view's meaning](upgrade-changes-a-views-meaning.md)
- Fixed: [After an upgrade from 0.1.0, a view read a new system view in place of the user's table](upgrade-hides-a-table-behind-a-new-system-view.md)
- Fixed: [After an upgrade from format 8, a view read `pg_cursors` in place of the user's table](upgrade-turns-a-view-to-a-new-system-table.md)
- Fixed: [A `USING` column of intervals did not count as its left table's column](using-column-of-intervals-is-not-its-left-column.md)
- Fixed: [A variable's domain is looked up again after `SET ROLE`](variable-changes-its-domain-at-set-role.md)
- Fixed: [A function's variable followed its domain seconds late](variable-follows-its-domain-seconds-late.md)
- Fixed: [A variable ignored its domain's constraints](variable-ignores-its-domains-constraints.md)
- Fixed: [A variable kept its domain's old constraints](variable-keeps-a-domains-old-constraints.md)
- Fixed: [A variable lost its type's collation](variable-loses-its-types-collation.md)
- Fixed: [A variable that is declared by a domain's name is refused](variable-of-a-checked-domain-is-refused.md)
- Fixed: [A variable of a checked domain over `citext` was refused](variable-of-a-citext-domain-is-refused.md)
- Fixed: [A variable may take its type from a table in a closed schema](variable-takes-its-type-from-a-closed-schema.md)
- Fixed: [With `--dir`, `verify`, `status` and `recopy` acted on another cluster](verify-and-recopy-act-on-another-cluster.md)
- Fixed: [`verify` said that a replica agreed, having read another node](verify-compares-another-node.md)
- Fixed: [`verify` condemned sound replicas once the table that a `regclass` names was renamed](verify-condemns-a-sound-replica.md)
- Fixed: [A view kept the text that it had while two names were swapped](view-keeps-the-text-of-a-passing-name.md)
- Fixed: [The JSON of a function's row kept a renamed column's old name](view-of-a-function-keeps-a-renamed-columns-old-name.md)
- Fixed: [A view read the wrong column just after a migration](view-reads-the-wrong-column.md)
- Fixed: [A view renamed the keys of its JSON](view-renames-the-keys-of-its-json.md)
- Fixed: [A view's function in `FROM` failed for rows that a report filters out](view-runs-its-lateral-for-rows-that-are-filtered-out.md)
- Fixed: [A view with a column like `sales_2024` was refused](view-with-a-numbered-column-is-refused.md)
- Fixed: [A `VOLATILE` function sees only its caller's snapshot, so one that polls for a row never finds it](volatile-function-never-sees-a-later-commit.md)
- Fixed: [`voters remove` of a voter's other name succeeded, and removed nothing](voters-remove-by-another-name.md)
- Fixed: [`WAIT FOR LSN` succeeded on a history that a restore had left](wait-for-lsn-across-a-fork.md)
- Fixed: [`WAIT FOR LSN` could succeed on a replica of another restore of the same history](wait-for-lsn-between-two-restores.md)
- Fixed: [The documented wait for one's own write missed an asynchronous commit](wait-for-lsn-misses-an-asynchronous-commit.md)
- Fixed: [A wait passed after an address had moved, if the URL had two hosts](wait-passes-after-an-address-moves-beside-another-host.md)
- Fixed: [`WAIT FOR LSN` and `max_staleness` passed behind a standby whose primary had been restored](wait-passes-behind-a-standby-of-a-restored-primary.md)
- Fixed: [`WAIT FOR LSN` passes too soon behind a cascaded standby whose primary was restored and is not in the decoder's URL](wait-passes-behind-a-standby-of-an-unnamed-restored-primary.md)
- Fixed: [`WAIT FOR LSN` passed just after a promotion, while the old primary still ran](wait-passes-just-after-a-promotion-beside-the-old-primary.md)
- Fixed: [`WAIT FOR LSN` passed on a replica of a history that the source had lost](wait-passes-on-a-lost-history.md)
- Fixed: [`WAIT FOR LSN` passed on the old primary's word after its address had moved](wait-passes-on-the-old-primary-after-its-address-moves.md)
- Fixed: [A wait passed on the old primary while the new one refused the decoder, or was slow or silent](wait-passes-while-the-new-primary-cannot-be-asked.md)
- Fixed: [A write tested a wide row twice if it had to wait for it](waited-for-wide-row-is-tested-twice.md)
- Fixed: [Behind a standby, waits passed for ever after the primary's address had moved](waits-pass-behind-a-standby-after-the-primarys-address-moves.md)
- Fixed: [With `--read wal`, a database that was swapped back kept the other one's rows](wal-database-swapped-back-keeps-the-others-rows.md)
- Fixed: [A commit by which a standby was known hid a restore that undid another](waymark-hides-an-undone-restore.md)
- Fixed: [Beside a `LATERAL` subquery, `WHERE` was asked before `ON`](where-comes-before-on-beside-a-lateral.md)
- Fixed: [A condition on the text of a window's key was applied after the window](window-counts-equal-keys-that-print-otherwise.md)
- Fixed: [A window met a union's arms out of turn](window-meets-a-unions-arms-out-of-turn.md)
- Fixed: [With two decoders, lost commits still showed while the one that had connected waited for silent peers](withdrawal-waits-for-silent-peers.md)
- Fixed: [`U&'a\0000b'` stored a zero byte, and the table's copy then could not be loaded](zero-byte-in-text-breaks-the-dump.md)

## Security

- Fixed: [Without credentials, any user of the machine read every table](any-local-user-reads-every-table.md)
- Fixed: [A mistake in the `--config` file prints the source's password](bad-config-prints-the-password.md)
- Fixed: [A bare column with a wrong letter excluded nothing](bare-column-with-a-wrong-letter-excludes-nothing.md)
- Fixed: [A bare entry of `--exclude-columns` that matched nothing was silent](bare-excluded-column-that-matches-nothing-is-silent.md)
- Fixed: [Behind the built-in primary, exclusions were accepted and ignored](built-in-primary-ignores-exclusions.md)
- Fixed: [A view's guard was never called](check-in-a-with-query-is-never-called.md)
- Fixed: [The catalog's checkpoint kept an excluded default whose column number an open transaction had reused](checkpoint-keeps-a-default-whose-column-number-is-reused.md)
- Fixed: [`cluster up` forgot exclusions and credentials](cluster-up-forgets-excluded-columns.md)
- Fixed: [Comments on excluded things' constraints, checks of whole rows and generated expressions reached replicas](comments-on-excluded-constraints-reach-replicas.md)
- **Open:** [Excluded values reach the disks through triggers' copies and renamed columns](copies-of-excluded-values-reach-the-disks.md)
- Fixed: [The count of reports told a role how many rows a view or a function hides](count-of-reports-tells-of-hidden-rows.md)
- Fixed: [A crash while the cap dropped the slot wiped out the sign that something had been kept off the replicas](crash-in-the-cap-wipes-the-trace-of-a-protection.md)
- Fixed: [`CURRENT_ROLE` was taken for a column](current-role-is-taken-for-a-column.md)
- Fixed: [A cursor kept the current_schema of its declaration](cursor-keeps-the-schema-of-its-declaration.md)
- Fixed: [A cursor gave the rows of the tenant that was set at its DECLARE](cursor-keeps-the-tenant-of-its-declaration.md)
- Fixed: [A cursor saw the pool's other queries after SET ROLE](cursor-sees-the-pools-queries-after-set-role.md)
- Fixed: [A decoder's core dump had other databases' rows and password verifiers](decoder-dumps-core.md)
- Fixed: [A superuser's decoder passed by the source's event triggers](decoder-passes-by-event-triggers.md)
- **Open:** [A decoder that loses its disk and its slot, while every replica is away, goes by its flags alone](decoder-that-loses-every-trace-forgets-its-exclusions.md)
- Fixed: [A search path of the decoder's user refused every other login's queries](decoders-own-settings-refuse-other-logins.md)
- Fixed: [A reader's own function ran with a definer's rights](definer-with-a-standard-body-runs-the-callers-function.md)
- Fixed: [A dropped role's login read everything after two disks were lost in turn](dropped-role-reads-all-after-lost-disks.md)
- Fixed: [An excluded column's name was taken for the whole row of a table of that name](excluded-columns-name-is-taken-for-a-tables-row.md)
- Fixed: [An excluded column's values reached the disks if a job added it](excluded-new-column-reaches-disks.md)
- Fixed: [An excluded table was replicated once it was renamed, moved or detached](excluded-table-flows-once-renamed.md)
- Fixed: [An excluded table was replicated if it was renamed after a decoder's short first start](excluded-table-renamed-after-a-short-first-start-is-replicated.md)
- Fixed: [An `--exclude` that matched no table was accepted in silence](exclusion-that-matches-nothing-is-silent.md)
- Fixed: [`EXPLAIN ANALYZE` showed values that a view hides](explain-analyze-shows-denied-values.md)
- Fixed: [Whether `EXPLAIN ANALYZE` was refused told a role if a view hides many rows](explain-analyze-tells-of-a-views-hidden-rows.md)
- Fixed: [`EXPLAIN` showed the result of a closed function](explain-shows-a-closed-functions-result.md)
- Fixed: [A row that was never fetched set the tenant](fetchval-sets-the-tenant-of-a-row-it-never-got.md)
- Fixed: [A kept call had a table's old columns](function-keeps-a-columns-old-type.md)
- Fixed: [A user's function named `coalesce` took the place of the keyword](function-named-coalesce-runs-with-a-definers-rights.md)
- Fixed: [A policy's function took another column for an excluded one, and showed hidden rows](function-takes-another-column-for-an-excluded-one.md)
- Fixed: [A generated column called a function of its reader's](generated-column-calls-the-readers-own-function.md)
- Fixed: [A guard beside a volatile call was never called](guard-beside-a-volatile-function-is-never-called.md)
- Fixed: [A materialized query's guard was dropped unless it made the call itself](guard-in-a-materialized-query-is-still-dropped.md)
- Fixed: [A guard was not called in an unread column of `VALUES`, a limited union or a materialized window](guard-in-values-or-a-limited-union-is-not-called.md)
- Fixed: [A handler caught the conversion of its function's result](handler-catches-the-conversion-of-a-result.md)
- Fixed: [A handler that denies did not run when no row needed the operand](handler-that-denies-is-skipped-when-no-row-needs-the-operand.md)
- Fixed: [pg_has_role stayed true in an open transaction](has-role-stays-true-in-an-open-transaction.md)
- Fixed: [A held cursor missed the last SET before its commit](held-cursor-misses-the-last-set-before-its-commit.md)
- Fixed: [The hint for a user with no role dropped that user's limits](hint-for-a-locked-out-user-opens-every-table.md)
- Fixed: [The binder's helpers could be called by their quoted names](internal-function-is-called-by-its-quoted-name.md)
- Closed: [A job that enables row security sends its rows to the spools](job-that-enables-row-security-spools-its-rows.md)
- Fixed: [A job that adds a protected row type to a composite type sends its values to the spools](job-that-widens-a-composite-spools-private-rows.md)
- Fixed: [A kept copy showed the tables and columns that were excluded later](kept-copy-shows-what-is-excluded-later.md)
- Fixed: [A source that was given as keywords lost its `sslmode`](keyword-string-loses-its-sslmode.md)
- Fixed: [In UTF-8, a name with one of the last 128 characters of Unicode was misspelled to the source](last-characters-of-unicode-taken-for-bad-bytes.md)
- Fixed: [A later overload took over a policy and a view](later-overload-takes-over-a-policy.md)
- Fixed: [A revoked certificate passed, and a service's `sslmode` was ignored](libpqs-safeguards-are-ignored.md)
- Fixed: [A user who needed no role read everything once a role had come and gone](listed-user-reads-all-once-its-role-and-the-data-are-gone.md)
- Fixed: [On Freshet's own primary, a listed view could not hide rows](listed-view-leaks-hidden-rows.md)
- Fixed: [A load that was read with a later schema put an excluded column's values in spools](load-is-read-with-a-later-schema.md)
- Fixed: [A locked-out role could log in while the reading of roles hung](locked-out-role-logs-in-while-one-connection-hangs.md)
- Fixed: [A locked-out role went on logging in while the source had no free connection](locked-out-role-logs-in-while-the-source-is-full.md)
- Fixed: [A login trigger was skipped, so a tenant saw other rows and a suspended account got in](login-trigger-is-silently-skipped.md)
- Fixed: [The look at what planning would run misses casts and negators](look-at-planned-code-misses-casts.md)
- Fixed: [A decoder that lost its disk sent a column that was being kept off](lost-decoder-disk-forgets-a-kept-off-column.md)
- Fixed: [A mistyped list of columns excluded nothing](mistyped-column-list-excludes-nothing.md)
- Fixed: [A narrowed copy kept a column whose exclusion arrived before its table's definition](narrowed-copy-keeps-a-column-whose-exclusion-came-first.md)
- Fixed: [A narrowed copy kept an excluded column after a swap of names](narrowed-copy-keeps-an-excluded-column-after-a-rename.md)
- Fixed: [A decoder on a new disk sends what was kept off, if no replica tells it in time](new-decoder-disk-with-no-replica-forgets-protections.md)
- Fixed: [A decoder on a new disk sent an excluded column that had been renamed](new-disk-sends-a-renamed-column.md)
- Fixed: [A new grant opened a view's old definition to an open transaction](new-grant-opens-an-old-definition.md)
- Fixed: [A new role's login read every table for up to a second](new-roles-login-reads-every-table.md)
- Fixed: [`pg_stat_activity` and `pg_settings` ignored their revoked functions](node-views-ignore-their-revoked-functions.md)
- Fixed: [A guard was not called for rows that `OFFSET` skips, in `EXISTS`, or as a needless sort key](offset-skips-a-pages-guard.md)
- Fixed: [A decoder on an old disk could forget what had been excluded since](old-decoder-disk-forgets-an-exclusion.md)
- Fixed: [A decoder on an old disk sent what had been excluded since](old-disk-forgets-a-second-exclusion.md)
- Fixed: [A decoder on an old disk forgot a later exclusion if every replica was away](old-disk-with-no-replica-forgets-a-second-exclusion.md)
- Fixed: [A decoder on an old disk sent what had since been kept off, if its slot was lost and no replica answered](old-disk-with-no-slot-forgets-protections.md)
- Fixed: [An open snapshot went on reading a revoked catalog](open-snapshot-keeps-a-revoked-catalog.md)
- Fixed: [Behind PgBouncer, a tenant got another tenant's schema](pgbouncer-gives-a-tenant-another-tenants-schema.md)
- Fixed: [A later error in a pipeline undid DISCARD ALL](pipelined-discard-all-is-undone.md)
- **Open:** [To plan a copy's query, PostgreSQL runs a function in the table's index, and not always with its owner's rights](planning-a-copy-runs-a-users-function.md)
- Fixed: [A policy showed later rows by a privilege that had been revoked](policy-goes-by-a-revoked-privilege.md)
- Fixed: [A policy went by the grants of a sequence or an unlogged table that had been swapped out](policy-goes-by-a-swapped-objects-grants.md)
- **Open:** [A policy that looks in `pg_class` for the name of an index, a sequence or an unlogged table is about a second late](policy-goes-by-an-indexs-older-name.md)
- Fixed: [A policy on a whole row ignored an excluded column](policy-on-a-partial-row.md)
- Fixed: [A policy's error quoted a hidden row](policys-error-quotes-a-hidden-row.md)
- Fixed: [A policy's function went by memberships older than the rows](policys-function-goes-by-old-memberships.md)
- Fixed: [A select list was computed for rows that a view hides, and its error quoted them](projection-sees-dropped-rows.md)
- Fixed: [A removed user's connections lived on](removed-user-stays-connected.md)
- Fixed: [After SET ROLE, a renamed role kept its old name](renamed-role-keeps-its-old-name.md)
- Fixed: [What was kept off reached replicas through a row type, or a new table](repack-log-shows-an-excluded-column.md)
- Fixed: [`RETURN current_user` gave the role, and not the variable of that name](returned-variable-is-taken-for-the-sessions-user.md)
- Fixed: [A revoked built-in function still ran behind an operator, a cast or PL/pgSQL's EXECUTE](revoked-built-in-function-runs-where-it-is-not-named.md)
- Fixed: [Revoked built-in functions still ran](revoked-built-in-functions-still-run.md)
- Fixed: [A catalog that the source has closed stays open on replicas](revoked-catalog-stays-readable.md)
- Fixed: [A revoked built-in function still runs behind `trim` and `SIMILAR TO`](revoked-function-runs-behind-trim-and-similar-to.md)
- Fixed: [A revoked function still ran in an open transaction](revoked-function-runs-in-an-open-transaction.md)
- Fixed: [A revoked `set_config` still changed the tenant](revoked-set-config-still-changes-the-tenant.md)
- Fixed: [A revoked `pg_sleep` or `generate_series` ran again](revoked-sleep-and-series-run-again.md)
- Fixed: [The record of statements was open under its other names](revoked-statements-are-read-under-another-name.md)
- Fixed: [`BYPASSRLS` that was taken and given back between two readings went unseen](role-altered-and-restored-between-readings.md)
- Fixed: [With credentials, a login that was no role read every table unless a list said otherwise](roles-txt-with-a-bom-opens-the-first-login.md)
- Fixed: [A table that was rotated unseen, and then got a new owner, was replicated](rotated-table-with-a-new-owner-escapes-its-exclusion.md)
- Fixed: [Row security was bypassed through partitions and children](row-security-partitions-readable.md)
- **Open:** [`--salvage` shows materialized views, defaults, checks and comments of what was excluded after the copy was made](salvage-shows-copies-of-what-was-excluded-later.md)
- Fixed: [Sequences escaped the rules of other relations](sequences-escape-the-rules-of-relations.md)
- Fixed: [While a table is set aside, a replica's disk keeps values that are excluded later](set-aside-table-keeps-later-excluded-values-for-ever.md)
- Fixed: [A policy beside `set_config` saw the last tenant](set-config-leaves-policies-the-last-tenant.md)
- Fixed: [`set_config` took a row that `LIMIT` dropped](set-config-takes-a-row-that-the-limit-drops.md)
- Fixed: [`set_config` to NULL kept the last tenant](set-config-to-null-keeps-the-last-tenant.md)
- Fixed: [After SET ROLE, a tenant saw and ended the pool's other sessions](set-role-still-sees-the-pools-other-queries.md)
- Fixed: [A setting that a function had set was missing again after the call](setting-of-a-function-is-missing-again-after-the-call.md)
- Fixed: [The source's password went to an impostor in spite of `channel_binding=require`](source-channel-binding-ignored.md)
- Fixed: [An ordinary user of the source had code run with the decoder's rights](source-user-runs-code-as-decoder.md)
- Fixed: [`sslmode=prefer` is accepted, and never tries TLS](sslmode-prefer-never-tries-tls.md)
- Fixed: [A reader's own function decided a policy](standard-body-follows-the-callers-search-path.md)
- Fixed: [A function with its table's name took a column for its parameter](standard-body-takes-a-column-for-its-parameter.md)
- Fixed: [A standby decoder was counted among the replicas that had called](standby-decoder-counts-as-a-replica.md)
- Fixed: [A standby decoder with other flags sent excluded columns and tables](standby-decoder-sends-excluded-columns.md)
- Fixed: [A store that was moved aside stayed for good beside a table that is set aside](store-that-was-moved-aside-stays-beside-a-set-aside-table.md)
- Fixed: [A table that took an excluded name and gave it up again, while no decoder ran, was replicated](table-renamed-unseen-escapes-its-exclusion.md)
- Fixed: [A table that has an excluded name only while no decoder looks, and keeps no trace of it, is replicated](table-that-leaves-no-trace-escapes-its-exclusion.md)
- Fixed: [The defaults, checks and comments of excluded things reached replicas](texts-of-excluded-things-reach-replicas.md)
- Fixed: [A table that is only left out of `--tables` does not make its row type private](unlisted-tables-row-type-is-not-private.md)
- Fixed: [A node that could not read users.toml kept the sessions of removed users](unreadable-users-file-keeps-removed-users.md)
- Fixed: [After a restore, a table that had been rotated unseen was replicated](unseen-rename-leaks-after-lost-commits.md)
- Fixed: [A decoder that was upgraded from 0.1.0 forgot, with its disk, to keep rows under row security off the nodes](upgraded-decoder-forgets-row-security-with-its-disk.md)
- **Open:** [A stream from 0.1.0 spools the rows of a job that enables row security](upgraded-stream-spools-a-job-that-enables-row-security.md)
- Fixed: [`freshet user` commands that ran at once undid each other](user-commands-at-once-undo-each-other.md)
- Fixed: [A variable of `regclass` was plain text, and so no longer guarded dynamic SQL](variable-of-regclass-is-plain-text.md)
- Fixed: [A view dropped its revoked sort key, and showed other rows](view-drops-its-revoked-sort-key-and-shows-other-rows.md)
- Fixed: [A view was stored as other SQL than it was given](view-text-is-not-what-was-given.md)
- Fixed: [A view that masks a column by role showed it to an outsider](view-that-asks-for-a-role-answers-wrongly.md)
- Fixed: [A view's whole row lacked an excluded column](views-whole-row-lacks-an-excluded-column.md)
- Fixed: [The cap on WAL wiped out the sign that something had been kept off the replicas](wal-cap-wipes-the-trace-of-a-protection.md)

## Harm to the source

- Fixed: [While `pg_class` is locked for minutes, abandoned logins take all the source's connections](abandoned-logins-take-all-the-sources-connections.md)
- Fixed: [Only a view that was printed alone gave way to a migration](batch-of-views-does-not-give-way.md)
- **Open:** [The end of a busy table's copy can hold one snapshot for long](busy-tables-copy-holds-one-long-snapshot.md)
- Fixed: [A decoder on an empty disk that changes to `--read wal` leaves its logical slot behind](change-of-front-end-leaves-our-slot.md)
- **Open:** [An identity that `--set-replica-identity` chose fails a later `DROP NOT NULL`](chosen-identity-fails-a-later-drop-not-null.md)
- **Open:** [An identity that `--set-replica-identity` chose fails updates once its index is dropped](chosen-identity-outlasts-a-primary-key.md)
- **Open:** [With `pgoutput`, following a subscriber uses up to 105 of its transaction ids a second](commits-with-an-origin-use-up-transaction-ids.md)
- Fixed: [A comparison after a migration failed an index build on the source](comparison-fails-an-index-build-on-the-source.md)
- **Open:** [The end of a copy can make a `VACUUM FULL` on the source fail](copy-can-fail-a-vacuum-full.md)
- Fixed: [A copy deadlocked with a migration and a concurrent index, at times for good](copy-deadlock-goes-undetected.md)
- **Open:** [A copy makes `DROP ROLE` fail for a table's former owner](copy-leaves-a-procedure-that-fails-drop-role.md)
- Fixed: [A crash of the source amid a copy made `DROP ROLE` fail for good](crash-amid-a-copy-leaves-a-procedure.md)
- **Open:** [With `pgoutput`, `create_hypertable` fails for a table that has had rows, or was there at the first start](create-hypertable-fails-on-the-source.md)
- Fixed: [The end of a copy could make a `CREATE INDEX` on the source fail](create-index-fails-as-a-copy-ends.md)
- Fixed: [The decoder made its source crash again and again](decoder-crashes-the-source-again-and-again.md)
- Fixed: [A decoder left a slot with no cap on another cluster's standby](decoder-leaves-an-uncapped-slot-on-a-strangers-standby.md)
- **Open:** [`SET UNLOGGED` and `SET EXPRESSION` fail on a followed table, unless a superuser has installed our triggers](documented-set-unlogged-fails.md)
- Fixed: [A common event trigger blocked the publication, and updates on the source failed for ever](event-trigger-blocks-the-publication.md)
- **Open:** [An event trigger can keep a table that has lost its key in the publication, where its updates fail](event-trigger-keeps-a-keyless-table-published.md)
- Fixed: [A decoder's first start dropped the publication that a restore was filling](first-start-drops-a-restored-publication.md)
- Fixed: [A fresh copy of all tables can deadlock with a migration that drops tables](fresh-copy-deadlocks-with-a-migration.md)
- **Open:** [An idle decoder fires the source's login trigger every second](idle-decoder-fires-the-login-trigger.md)
- Fixed: [`idle_replication_slot_timeout` ruined our slot on a standby for good](idle-timeout-ruins-the-standbys-slot.md)
- Fixed: [While the list of large objects was locked, the source logged an error each second](locked-large-objects-fill-the-sources-log.md)
- Fixed: [With `pgoutput`, the slot of a renamed database kept WAL without a cap](logical-slot-of-a-renamed-database-has-no-cap.md)
- Fixed: [Mirroring wide tables held up the source's migrations, for ever](mirror-of-wide-tables-blocks-the-sources-ddl.md)
- Fixed: [A slot stayed for ever on the last host of a URL that names only one](move-between-lone-hosts-leaves-an-uncapped-slot.md)
- Fixed: [A move to a standby left slots that kept WAL for ever](move-to-a-standby-leaves-uncapped-slots.md)
- Fixed: [Our slot stays on an old primary that the URL no longer reaches, and that keeps all WAL](moved-address-leaves-the-slot-behind.md)
- Fixed: [After `pg_upgrade`, a decoder of the old server could drop another cluster's slot on the new one](old-decoder-drops-a-later-clusters-slot.md)
- Fixed: [With the optional triggers, every `ALTER TABLE` failed in a session with `standard_conforming_strings = off`](optional-triggers-fail-every-alter-table.md)
- **Open:** [The optional triggers withdraw a table that a statement only mentions, and slow long scripts](optional-triggers-go-by-a-statements-text.md)
- **Open:** [The optional triggers miss `SET UNLOGGED` in a SQL procedure](optional-triggers-miss-a-migration-in-a-procedure.md)
- Fixed: [The optional triggers did not fire under `session_replication_role = replica`](optional-triggers-miss-the-replica-role.md)
- Fixed: [A paused decoder held the source's shutdown for a minute](paused-decoder-holds-the-sources-shutdown-for-a-minute.md)
- Fixed: [A decoder that is paused as it reads the catalog keeps its locks on the source](paused-decoder-keeps-mirror-locks.md)
- Fixed: [A decoder that was paused as it began a copy kept its locks on system catalogs](paused-decoder-locks-catalogs-in-a-copy.md)
- Fixed: [A decoder that was paused as it mirrored a catalog kept that locked for two seconds](paused-mirror-holds-a-catalog.md)
- Fixed: [A decoder that was paused within a reading of the schemas kept its locks on system catalogs for ten seconds](paused-reading-holds-the-catalog.md)
- Fixed: [Behind a paused standby, the decoder opened sender after sender](paused-standby-is-asked-for-sender-after-sender.md)
- Fixed: [`source check --queries` left a pooler's session read-only](query-check-makes-a-pooled-session-read-only.md)
- **Open:** [The physical slot of a renamed database keeps WAL up to `--max-source-wal`](renamed-databases-slot-is-kept.md)
- Fixed: [`pg_restore --clean` into the source failed because of the decoder](restore-into-the-source-fails.md)
- Fixed: [A restore without `--clean` failed on the publication of a decoder that was already there](restore-meets-our-publication.md)
- Fixed: [With `--read wal` or `--publication`, a restored publication of ours failed updates of a table that lost its key](restored-publication-fails-updates.md)
- Fixed: [Beside a given publication, a restored one let a second cluster take the first one's slot](restored-publication-vouches-for-a-slot.md)
- Fixed: [The metric of retained WAL stood still while the decoder could not stream](retained-wal-metric-stands-still.md)
- Fixed: [After a restore from a dump, a second cluster with the same `--slot` dropped the first one's slot](second-cluster-drops-a-slot-after-a-restore.md)
- Fixed: [A query in the sender's session made it decode with today's catalog, and crashed the source](senders-cache-crashes-the-source.md)
- **Open:** [A slot has no cap while no decoder runs](slot-has-no-cap-while-no-decoder-runs.md)
- Fixed: [`source remove` left a standby's slot without a word](source-remove-silently-leaves-a-standbys-slot.md)
- Fixed: [A planned switchover left our slot on the old primary, which kept all WAL for ever](switchover-leaves-the-slot-on-the-old-primary.md)
- Fixed: [`synchronous_standby_names = '*'` hung every commit on the source](sync-standby-star-hangs-the-source.md)
- **Open:** [Updates fail on the source while a published table has no identity, unless a superuser has installed our triggers](updates-fail-while-index-is-built.md)
- Fixed: [With `--publication`, a slot that `pg_upgrade` had carried to a new server kept WAL without a cap](upgrade-carries-a-nameless-slot-past-the-cap.md)
- Fixed: [A slot that `pg_upgrade` had carried to a new server kept WAL without a cap](upgrade-carries-our-slot-past-the-cap.md)
- Fixed: [`VACUUM FULL` deadlocked with the mirror for 30 s](vacuum-full-deadlocks-with-the-decoder.md)
- Fixed: [Views that join wide tables held up the source's migrations](views-with-wide-joins-block-the-sources-ddl.md)
- Fixed: [`--max-source-wal` was not enforced while no sender was free](wal-cap-fails-when-no-sender-is-free.md)
- Fixed: [With `--read wal`, a slot is left behind when the database is swapped for another, and keeps WAL for ever](wal-slot-left-by-a-renamed-database.md)

## Crashes and hangs

- Fixed: [`voters add` of a voter that had stopped for good waited for ever](adding-a-stopped-voter-waits-for-ever.md)
- Fixed: [Once the source's catalog had been analyzed, reading many new tables took quadratic time](analyzed-catalog-makes-reading-it-quadratic.md)
- Fixed: [Any user of the source can lock the decoder out](any-source-user-locks-decoder-out.md)
- Fixed: [A table could not be published for as long as autovacuum worked on it](autovacuum-keeps-a-table-unpublished.md)
- Fixed: [In a SQL_ASCII database, a name that is not UTF-8 stopped every table](bad-byte-in-a-name-stops-every-table.md)
- Fixed: [In a SQL_ASCII database, a default that is not UTF-8 stops every table](bad-byte-in-catalog-stops-every-table.md)
- Fixed: [A replica stopped its lanes during a base backup, and so could need another](base-backup-starts-again-beside-large-transactions.md)
- Fixed: [Beside tens of thousands of large transactions, a base backup still began again](base-backup-starts-again-beyond-what-memory-lists.md)
- Fixed: [A cancelled window goes on computing, and holds up other users' reports](cancelled-report-blocks-the-next.md)
- Fixed: [A query of the catalog with a helper starved beside DDL](catalog-query-with-a-helper-starves-beside-ddl.md)
- Fixed: [Certificates that were made as PostgreSQL's manual says were refused](certificates-of-the-manual-are-refused.md)
- Fixed: [A chain of windows overflowed the first planner's stack](chain-of-windows-overflows-the-first-planner.md)
- Fixed: [A session that chained its transactions never learned of a new collation](chained-session-misses-a-new-collation.md)
- Fixed: [Over a slow link, `source check` failed on a large catalog](check-fails-over-a-slow-link.md)
- Fixed: [`source check` passed a pooler that takes a replication connection for an ordinary one](check-passes-a-pooler-without-replication.md)
- Fixed: [`source check` passed a user who could not call the functions that the decoder needs](check-passes-without-logical-messages.md)
- Fixed: [`cluster up` waited for ever for a voter that had been removed](cluster-up-waits-for-a-removed-voter.md)
- Fixed: [A table whose loaders' batches overlap is never copied](copy-starves-beside-overlapping-loaders.md)
- Fixed: [`CREATE TABLE IF NOT EXISTS` beside a job stopped all the table's writers](create-if-not-exists-stops-writers.md)
- Fixed: [`CREATE TABLE IF NOT EXISTS` could wait for a job on a table that had only just been made](create-waits-for-a-job-on-a-new-table.md)
- Fixed: [A cursor waited for rows that nobody had asked for, and failed with them](cursor-waits-for-rows-that-nobody-wants.md)
- Fixed: [A damaged `role` file, or a missing spool file, stopped a node at every start](damaged-directory-stops-the-node.md)
- Fixed: [The decoder reconnected for ever after a harmless restore](decoder-reconnects-for-ever-after-a-harmless-restore.md)
- Fixed: [A decoder could not reconnect once all other slots were taken](decoder-stops-once-another-takes-the-last-slot.md)
- Fixed: [A decoder that had lost its catalog file halted, with a false reason](decoder-that-lost-its-catalog-file-halts.md)
- Fixed: [A long chain of `UNPIVOT` overflowed the stack, and the node aborted](deep-from-item-overflows-stack.md)
- Fixed: [`cluster down` on a copy of a cluster's directory stops the original](down-on-a-copy-stops-the-original.md)
- Fixed: [An emptied decoder that finds no slot begins a new stream, and every node gives up its own](emptied-decoder-without-a-slot-begins-anew.md)
- Fixed: [A voter that lost its disk while it removed the only other stopped for good, though that one had everything](emptied-voter-is-taken-for-alone.md)
- Fixed: [A replica with an empty store stops for good when its decoder returns with an old disk](empty-replica-stops-for-good-on-another-history.md)
- Fixed: [In an EUC database, a default with no Unicode equivalent stops every table](euc-default-stops-every-table.md)
- Fixed: [A failed sync of the WAL's `synced` file halted the node only a moment later](failed-sync-beside-the-wal-halts-late.md)
- Fixed: [A thread that cannot start is dropped, and the node hangs for good](failed-thread-start-hangs-the-node.md)
- **Open:** [A failover that loses nothing stops replicas during the copy, if it leaves no proof of that](failover-that-leaves-no-proof-stops-replicas.md)
- **Open:** [A first copy ends without a table that stays locked for a minute](first-copy-ends-without-a-locked-table.md)
- Fixed: [The copy of all tables never began beside overlapping transactions that roll back savepoints](first-copy-starves-beside-savepoints.md)
- Fixed: [On a replica, a flushed `REPEATABLE READ` portal got `40001` where it could have waited](flushed-portal-does-not-wait-for-its-table.md)
- Fixed: [A founder that was damaged before anyone had copied it stopped the group](founder-damaged-early-stops-the-group.md)
- Fixed: [A fresh copy replaced the old tables before its rows had arrived](fresh-copy-switches-before-its-rows-arrive.md)
- Fixed: [A function that polls `pg_last_wal_replay_lsn()` runs until it is cancelled](function-that-polls-the-replay-position-never-ends.md)
- Fixed: [A generated column that uses `tableoid` stops every table](generated-tableoid-stops-every-table.md)
- Fixed: [Two half-sent messages hold up every long statement on a node](half-sent-message-blocks-writers.md)
- Fixed: [A replica whose stagers had been held back threw its store away](held-back-stagers-cost-a-base-backup.md)
- Fixed: [A session with a cursor `WITH HOLD` on wide rows waits for itself](held-cursor-blocks-its-own-session.md)
- Fixed: [Any user's huge comment has all tables copied again and again](huge-comment-stops-every-table.md)
- Fixed: [A large `LIMIT` on sorted distinct rows ended the node](huge-limit-kills-node.md)
- Fixed: [A decoder whose disk hung kept the slot from a healthy standby](hung-disk-keeps-the-slot.md)
- Fixed: [A side connection that dropped ended the stream, and a proxy's timeout restarted the first copy for ever](idle-connection-ends-the-stream.md)
- Fixed: [From 18, `idle_replication_slot_timeout` invalidated the slot during the first copy, for ever](idle-slot-timeout-restarts-the-first-copy.md)
- Fixed: [A harmless index on a function of a JSON field sets its table aside](index-on-a-field-sets-its-table-aside.md)
- Fixed: [An index that did not fit stopped a replica, even once it was dropped](index-that-does-not-fit-stops-a-replica.md)
- Fixed: [Indexing a deleted row hung queries for good](indexing-a-deleted-row-hangs-queries-for-good.md)
- Fixed: [A table is copied for ever if a function in its index needs the search path](indexs-function-without-a-path-is-copied-for-ever.md)
- Fixed: [A job in tiny runs stood still for minutes on a busy machine](job-starves-on-an-overloaded-machine.md)
- Fixed: [A job that changed a table's key halted replicas](job-that-changes-a-key-halts-replicas.md)
- Fixed: [Some 300,000 columns in the source's tables stop the decoder](large-catalog-stops-the-decoder.md)
- Fixed: [Behind dozens of tables with a huge enum, a second decoder could never stand by](large-catalog-stops-the-standby-decoder.md)
- Fixed: [Many columns of a large enum make the decoder panic, at every start](large-enum-kills-the-decoder.md)
- Fixed: [An upstream that woke on a lost history stopped a sound replica for good](late-upstream-stops-a-sound-replica-for-good.md)
- Fixed: [A leader whose entries reached nobody went on leading, and no write ever committed](leader-that-cannot-send-entries-stays.md)
- Fixed: [`voters add` blamed the only voter's list, which was right](learner-refuses-a-newcomer.md)
- Fixed: [Writers that wait for a wide row hold up all reads of other wide rows](lock-waiters-block-reads-of-wide-rows.md)
- Fixed: [After a failover behind a proxy, the decoder does not log in for minutes](logins-stay-throttled-after-a-failover-behind-a-proxy.md)
- Fixed: [A query with more than 128 joins in a chain never ended](long-chain-of-joins-never-ends.md)
- Fixed: [A long name of a type overflowed the stack](long-name-of-a-type-kills-the-replica.md)
- Fixed: [Two long statements that wait for a row stop other tables' writers](long-statements-of-jobs-stop-other-writers.md)
- **Open:** [A loop that polls the position by a subquery runs until it is cancelled](loop-that-polls-the-position-by-a-subquery-never-ends.md)
- Fixed: [Replicas stopped answering if the source lost the slot and restarted, though it had lost no commit](lost-slot-and-a-restart-stop-replicas.md)
- Fixed: [Many column grants ended the decoder at every start](many-column-grants-kill-the-decoder-for-good.md)
- Fixed: [Dozens of tables with a huge enum, made or altered at once, make the decoder panic](many-large-definitions-kill-the-decoder.md)
- **Open:** [With `pgoutput`, a materialized view that is refreshed faster than it is copied never answers](materialized-view-that-is-refreshed-often-never-answers.md)
- Fixed: [`max_staleness` refused for ever after a refill from another history](max-staleness-refuses-for-ever-after-a-refill.md)
- Fixed: [`status` did not say what the mirror lacked, nor that it failed](mirror-trouble-has-no-reason.md)
- Fixed: [Changing the keys of rows with long values filled a replica's disk for good](moved-keys-fill-the-replicas-disk-for-good.md)
- Fixed: [Nested defaults ignored the timeout and the budget](nested-defaults-ignore-the-timeout-and-the-budget.md)
- **Open:** [Planning a report with twenty nested guarded divisions takes minutes](nested-guarded-divisions-take-minutes-to-plan.md)
- Fixed: [A SELECT from nested views overflowed the stack, and the replica aborted](nested-views-overflow-the-stack.md)
- Fixed: [Two new fields made an upgraded decoder copy all tables](new-overrides-break-format-8s-patches.md)
- Fixed: [A leader whose disk is out of inodes halts](no-inodes-halts-the-leader.md)
- Fixed: [A decoder or replica without a folder of its stream halted at every start](node-without-a-folder-of-its-stream-halts.md)
- Fixed: [With `standard_conforming_strings = off` on the source, the decoder never connects again](nonstandard-strings-stop-the-decoder.md)
- Fixed: [A lone decoder's old disk, with a restart of the source or a lost slot, made every replica fill itself again](old-decoder-disk-and-a-restart-wipe-replicas.md)
- Fixed: [A lone decoder on an old disk, beside an open job, made every replica fill itself again](old-decoder-disk-beside-an-open-job-wipes-replicas.md)
- **Open:** [An open job that outgrows a node's disk holds up that node's commits](open-job-that-outgrows-a-disk-stops-its-node.md)
- Fixed: [A replica that is too far behind refuses every base backup once its decoder returns with an old disk](outdated-replica-refuses-every-base-backup.md)
- Fixed: [To read tables as their owners stopped copies that had worked](owners-rights-stop-a-copy.md)
- Fixed: [A decoder that was paused before it streamed kept the slot from its standby](paused-decoder-keeps-the-slot-in-a-copy.md)
- Fixed: [Each of a window's peers computed their sliding frame again](peers-compute-their-frame-again.md)
- Fixed: [The compiler built a program in which percentiles ended the node](percentiles-end-the-node.md)
- Fixed: [`pg_settings` hung while the decoder was away](pg-settings-hangs-while-the-decoder-is-away.md)
- Fixed: [Planning nested scalar subqueries takes exponential time, and cannot be cancelled](planning-never-ends.md)
- Fixed: [A prepared statement fails for good after a change of type and a new label](prepared-statement-stops-following-labels.md)
- Fixed: [One session's prepared statements refuse every login](prepared-statements-lock-out-logins.md)
- Fixed: [The advised URL ends a COPY that waits for two seconds](printed-url-drops-a-waiting-copy.md)
- Fixed: [With `quote_all_identifiers = on`, a table with a generated column is never copied](quoted-identifiers-copy-never-ends.md)
- Fixed: [A code that a function raised was taken for the replica's own](raised-code-is-taken-for-the-replicas-own.md)
- Fixed: [Beside many answers, readers of a table were refused, or waited for the longest to end](readers-of-long-tables-are-refused.md)
- Fixed: [A reconnect beside a job of very many savepoints stalls the stream](reconnect-beside-many-savepoints-stalls-the-stream.md)
- Fixed: [After a schema is renamed, its collations are refused until the next day](renamed-schema-loses-its-collations.md)
- Fixed: [A replica that copies a base backup under load starts again for ever](replica-copies-its-store-for-ever.md)
- Fixed: [A replica was healthy before it had the rows of its first copy](replica-is-healthy-before-its-first-copy-arrives.md)
- Fixed: [Behind an idle primary, a replica does not start if one of two standbys has been down since before the decoder's start](replica-never-starts-behind-idle-standbys-if-one-is-down.md)
- Fixed: [A replica started late while one of two standbys was down](replica-never-starts-while-one-of-two-standbys-is-down.md)
- Fixed: [A replica refused queries while it replaced a store that was only behind](replica-refuses-while-it-replaces-its-store.md)
- Fixed: [After a restore, a replica stayed with an upstream that was cut off](replica-stays-with-a-cut-off-upstream-after-a-restore.md)
- Fixed: [A young replica whose MANIFEST was cut short never answered, or halted](replica-with-a-cut-manifest-never-answers.md)
- **Open:** [Replicas stand still while `synchronous_standby_names` matches the decoder](replicas-stand-still-under-a-star-for-standbys.md)
- Fixed: [A reconnect can be taken for lost commits, and all tables are refused and copied](restart-taken-for-lost-commits.md)
- **Open:** [A restart of the source stops replicas and costs a fresh copy, where no proof of its history can be had](restart-that-leaves-no-proof-costs-a-copy.md)
- Fixed: [A replica that started never answered while its decoder lagged steadily](restarted-replica-waits-for-a-decoder-without-lag.md)
- Fixed: [`freshet restore` refuses a voter that has just taken a base backup](restore-refuses-a-refilled-voter.md)
- Fixed: [`pg_restore --clean --no-comments` into the source stopped the decoder](restore-without-comments-stops-the-decoder.md)
- Fixed: [A replica of a restored copy stopped the group that the copy was taken from](restored-copy-stops-the-group.md)
- Fixed: [A voter that had asked the wrong voters stopped for good, though its group had lost nothing](returning-voter-stops-for-good.md)
- Fixed: [The roles waited behind a search of all views](roles-wait-behind-a-search-of-all-views.md)
- Fixed: [Rolling back the job that had filled a replica's disk did not free it](rollback-does-not-free-a-full-replica.md)
- Fixed: [A rollback to a savepoint ends a `FOR UPDATE` portal that was bound before it](rollback-ends-an-older-locking-portal.md)
- Fixed: [A job that filled a node's disk within a savepoint stopped it, even once that was rolled back and the rest had committed](rollback-to-a-savepoint-leaves-a-node-full.md)
- Fixed: [A job that uses up a follower's quota to the last byte stops it, even once it is rolled back](rolled-back-job-leaves-a-quota-used-up.md)
- Fixed: [A job that fills the disk of a decoder of PostgreSQL stops it for good, even once it is rolled back](rolled-back-job-leaves-postgres-decoder-full.md)
- Fixed: [A job that fills a follower's disk stops it for good, even once it is rolled back](rolled-back-job-leaves-replica-full-for-good.md)
- Fixed: [Jobs that have been rolled back fill the decoder's disk again and again](rolled-back-jobs-fill-the-disk-again.md)
- Fixed: [Long values that have been rolled back to a savepoint are spilled again and again](rolled-back-savepoints-fill-the-disk-again.md)
- Fixed: [Schemas that many roles may use killed the decoder](schemas-that-many-roles-may-use-kill-the-decoder.md)
- Fixed: [A query that built a missing index ignored timeouts and cancels](search-that-builds-its-index-ignores-its-timeout.md)
- Fixed: [A second cluster with the same slot name takes the first one's slot at its next restart](second-cluster-takes-the-slot.md)
- Fixed: [One report halts a replica that may open only 1,024 files](segments-use-up-open-files.md)
- Fixed: [A session panicked as its leader stepped down](session-panics-as-its-leader-steps-down.md)
- Fixed: [Over a slow link, a large catalog was never read](slow-link-never-reads-a-large-catalog.md)
- Fixed: [A small decoder of PostgreSQL could end because it starts its program again](small-decoder-fails-to-start-again.md)
- Fixed: [A spool's chunk with other positions than its entry made its reader panic](spool-chunk-that-belies-its-entry-panics.md)
- Fixed: [A decoder that had lost its disk could stop a replica for good, after its partner had gone on](stale-doubt-stops-a-replica-for-good.md)
- Fixed: [A replica stopped answering each time that it met the same stale upstream](stale-upstream-is-believed-again-and-again.md)
- Fixed: [With a standby as the source, a busy table is never copied](standby-copy-restarts-for-ever.md)
- Fixed: [A standby decoder emptied a stream that replicas could have continued](standby-empties-a-stream-that-replicas-could-continue.md)
- Fixed: [A standby decoder never got past a large transaction over a thin link](standby-never-fills-over-a-thin-link.md)
- Fixed: [A standby decoder on a lost history counts as in sync, and then displaces the good stream](standby-on-a-lost-history-counts-as-in-sync.md)
- Fixed: [A node that was started over its quota halted, where a running one waits for room](start-over-a-quota-halts.md)
- Fixed: [Some statements ignore `statement_timeout` and `pg_terminate_backend`](statements-that-cannot-be-stopped.md)
- Fixed: [Behind a standby whose WAL stood still, a hiccup of the decoder stopped its heartbeats](still-standby-stops-heartbeats.md)
- Fixed: [A clean switchover stopped replicas if the decoder came after a checkpoint](switchover-with-no-decoder-stops-replicas.md)
- Fixed: [With `pgoutput`, a table did not answer while overlapping jobs rolled back savepoints beside its repeated migrations](table-starves-beside-overlapping-jobs-and-migrations.md)
- Fixed: [A table stays "being altered" after a restore of an idle source](table-stays-being-altered-after-a-restore.md)
- **Open:** [With `pgoutput`, a table whose writers take turns with `LOCK TABLE` is never published](table-whose-writers-take-turns-is-never-published.md)
- Fixed: [A takeover during a copy of all tables waits 30 s](takeover-during-a-whole-copy-waits-30-s.md)
- Fixed: [A standby that took the slot from a decoder paused in its first copy could then wait for that decoder](takeover-of-a-first-copy-may-wait.md)
- Fixed: [A short default, `VACUUM FULL` and an update halted every replica](toasted-default-halts-every-replica.md)
- Fixed: [transaction_timeout spared a client that read no replies](transaction-timeout-spares-a-stalled-pipeline.md)
- Fixed: [A voter that was restored again was stopped by a decoder of the first restore](twice-restored-voter-stops-for-its-decoder.md)
- Fixed: [Two decoders ousted each other for ever at one long step](two-decoders-oust-each-other-at-a-long-step.md)
- Fixed: [An answer that could not be read back from its file went on from the wrong place](unread-piece-of-an-answer-ends-the-node.md)
- Fixed: [From 18, a `NOT NULL` that was `NOT VALID` made an index the key, and set its table aside](unvalidated-not-null-sets-a-table-aside.md)
- Fixed: [An `UPDATE` of keys could be in a deadlock that PostgreSQL would not have](update-of-keys-deadlocks-over-a-later-row.md)
- Fixed: [A node exited if its disk was full at its first start on a new release](upgraded-node-exits-on-a-full-disk.md)
- Fixed: [Client certificates, password files, services and sockets were refused](usual-ways-to-log-in-are-refused.md)
- Fixed: [One row that has grown beyond 16 MB keeps `verify` from comparing any table](verify-stops-at-a-grown-row.md)
- Fixed: [Writes that wait for a lock with a wide value in hand can hold up all reads of wide rows](waiters-with-wide-values-block-reads.md)
- Fixed: [What a waiting session took from its client could fill the disk for everybody](waiting-input-takes-the-reserve.md)
- Fixed: [After one stall, every `WAIT FOR LSN` timed out for good](waits-all-time-out-for-good-after-one-short-stall.md)
- Fixed: [Behind a delayed standby whose primary the URL does not name, one dropped link makes waits time out for the length of the delay](waits-time-out-behind-a-delayed-standby-after-a-dropped-link.md)
- Fixed: [Behind a delayed standby, waits timed out once the decoder had connected again](waits-time-out-behind-a-delayed-standby-after-a-reconnection.md)
- **Open:** [Behind a delayed standby, waits time out for the length of the delay after a restart of the decoder or of either server](waits-time-out-behind-a-delayed-standby-after-a-restart.md)
- Fixed: [With `--read wal`, commits of wide rows made the decoder panic at every start](wal-commits-overflow-a-frame.md)
- Fixed: [With `--read wal`, one commit record of over 17 MB stops the decoder for good](wal-huge-commit-record.md)
- Fixed: [With `--read wal`, about one copy of all tables in 500 leaves the decoder reconnecting for ever](wal-slot-begins-inside-a-record.md)
- Fixed: [A wide row, or a burst of commits, on a thin link between voters deposed the leader](wide-row-deposes-the-leader.md)
- Fixed: [A wide row is never copied from a table whose lock is always wanted](wide-row-of-a-busy-table-is-never-copied.md)
- Fixed: [A window that was partitioned by a constant of shared rows was an internal error](window-over-a-constant-fails.md)

## Memory and delay

- Fixed: [A pool of connections with a fetch size was refused](a-pool-of-cursors-is-refused.md)
- Fixed: [With 1,200 jobs at work, a leader held 426 MiB of `--memory 256MB`](a-thousand-jobs-take-a-leader-over-its-budget.md)
- **Open:** [`mode`, `string_agg` and `array_agg` of one large group fail with `53200` and do not spill](aggregate-of-one-large-group-does-not-spill.md)
- Fixed: [A filter beneath a sort or an aggregate gathered long rows once another arm had given rows](aggregates-in-a-union-gather-long-rows.md)
- Fixed: [The batches of an answer that is on its way were outside the budget](answers-on-their-way-are-not-counted.md)
- Fixed: [An archiver of the WAL under another name stalled commits again and again](archiver-under-another-name-stalls-commits.md)
- **Open:** [Bulk DDL that has many tables judged again at each commit stalls replicas for half a minute](bulk-ddl-stalls-replicas.md)
- Fixed: [The bulk lane starved commits on a thin link](bulk-lane-starves-commits-on-a-thin-link.md)
- Fixed: [A catalog that was read in parts was sorted again for each part](catalog-in-parts-is-sorted-for-each.md)
- Fixed: [Wide rows that UPDATE or VALUES computed took a primary over `--memory`](computed-wide-rows-are-not-counted.md)
- Fixed: [Rows of 1 MB took a decoder of PostgreSQL beyond the least `--memory`](copying-wide-rows-exceeds-least-memory.md)
- Fixed: [A crash just after a checkpoint could cost a copy of all tables on older minor versions](crash-after-a-checkpoint-costs-a-copy-of-all-tables.md)
- Fixed: [Open cursors on a join took a small replica over its budget](cursors-on-a-join-exceed-memory.md)
- Fixed: [The decoder held the text of every function at once](decoder-holds-every-functions-text-at-once.md)
- Fixed: [A decoder with the least budget passed it, as the program had grown](decoder-outgrew-its-least-budget.md)
- Fixed: [Cleaning up after rows with long keys took a primary over its budget](deleting-rows-with-long-keys-overruns-the-primary.md)
- Fixed: [A switch of the WAL within a savepoint had all tables copied](dropped-wal-switch-costs-a-copy-of-all.md)
- Fixed: [Ended transactions gathered for as long as one vacuum took](ended-transactions-gather-during-one-vacuum.md)
- Fixed: [Large transactions that write many tables take a replica over its budget between two vacuums](ended-transactions-pile-up-between-vacuums.md)
- Fixed: [With `pgoutput`, migrations that never paused held replicas back until they ended](endless-migrations-hold-replicas-back.md)
- **Open:** [A large enum that many tables use takes the decoder past its budget](enum-of-many-tables-overruns-the-decoder.md)
- Fixed: [In an EUC database, a write with a character that has no Unicode equivalent cost a copy of all tables](euc-write-costs-a-copy-of-all.md)
- Fixed: [Each new label kept a copy of its whole enum, for ever](every-new-label-keeps-a-copy-of-its-enum.md)
- **Open:** [Up to PostgreSQL 16, each `REINDEX` costs a copy if `old_snapshot_threshold` is set](every-reindex-costs-a-copy-under-old-snapshot-threshold.md)
- **Open:** [A failover to a standby that lags within a rolled-back job costs a copy of all tables](failover-after-a-rolled-back-job-costs-a-copy.md)
- Fixed: [A failover beside an open job was taken for lost commits](failover-beside-an-open-job-is-taken-for-lost-commits.md)
- **Open:** [After DDL that was undone while the decoder was down, each `VACUUM FULL` costs a copy until `REINDEX`](false-lapse-costs-a-copy-at-every-vacuum-full.md)
- Fixed: [A filter gathered thousands of long rows if they followed short ones](filter-gathers-long-rows-that-follow-short-ones.md)
- Fixed: [One open cursor in each of many sessions takes a node far over its budget](first-cursors-exceed-memory.md)
- Fixed: [The first fields of a composite type were missed](first-fields-of-a-composite-type-are-missed.md)
- Fixed: [The first readers of a row that has grown in small steps take a replica far over its budget](first-readers-of-a-grown-row.md)
- Fixed: [A window's `first_value` was copied for each row, outside the budget](first-value-is-copied-outside-the-budget.md)
- Fixed: [A fold that renumbered copied rows hid them from probes](fold-that-renumbers-copied-rows-hides-them-from-probes.md)
- Fixed: [Followers stayed with a relay that starved their jobs](followers-stay-with-a-relay-that-starves-jobs.md)
- Fixed: [Followers stayed with a relay whose disk stalled](followers-stay-with-a-relay-whose-disk-stalls.md)
- Fixed: [Wide rows that have been freed take up much of a small replica's budget](freed-wide-rows-stay-in-every-arena.md)
- Fixed: [Wide rows that were rolled back during a compaction kept their room on the disk](garbage-deleted-by-name-keeps-its-room.md)
- Fixed: [A statement could get `53200` without having waited for memory](gatherer-inherits-an-old-wait-in-vain.md)
- Fixed: [A statement could wait two minutes for memory for its subquery, where one is promised](gatherers-wait-longer-than-a-minute.md)
- Fixed: [Statements that found no memory for their subqueries waited 10 s each, one after another](gatherers-wait-one-after-another.md)
- Fixed: [A GIN index took thirty times a document's size, outside the budget](gin-index-takes-thirty-times-a-documents-size.md)
- Fixed: [An idle transaction in another database kept the catalog polled, so that migrations cost copies](idle-transaction-makes-every-migration-cost-a-copy.md)
- Fixed: [An index on a wrapper of `text::date` was not used](index-on-a-date-wrapper-is-no-longer-used.md)
- Fixed: [An index on an expression was built under an id that no query used](index-on-an-expression-is-built-twice.md)
- Fixed: [No index was built under a `CREATE COLLATION`](index-under-the-sources-own-collation-is-never-built.md)
- Fixed: [A resumed job was read from its start if an older one had just ended](job-is-read-from-its-start-once-an-older-one-has-ended.md)
- **Open:** [A job with a savepoint for each long value is not streamed](job-of-savepoints-and-long-values-is-not-streamed.md)
- Fixed: [A job that the slot had outrun, and that could not resume, cost a copy of all tables](job-that-cannot-resume-costs-a-copy-of-all.md)
- Fixed: [With `pgoutput`, a job that made and loaded many partitions held up all commits](job-that-makes-many-partitions-holds-up-all-commits.md)
- Fixed: [A job that truncated a table often overran the primary's memory](job-that-truncates-often-overruns-the-primary.md)
- Fixed: [A job that truncated a table often overran a replica's memory](job-that-truncates-often-overruns-the-replica.md)
- Fixed: [A job, and every commit after it, waits behind the copy of another table](job-waits-behind-another-tables-copy.md)
- Fixed: [A job that updates one row many times is held whole in a replica's memory](job-with-a-hot-row-exceeds-replica-memory.md)
- Fixed: [Jobs that wrote many tables took the decoder over its budget](jobs-that-write-many-tables-overrun-the-decoder.md)
- **Open:** [A join that gives rows of 100 kB can take the smallest replica just over its budget](join-of-long-rows-can-pass-the-least-budget.md)
- Fixed: [A join gathered thousands of long rows if they followed short ones](joins-gather-long-rows-that-follow-short-ones.md)
- Fixed: [A label that was renamed back cost a copy](label-renamed-back-costs-a-copy.md)
- Fixed: [Many labels that were added in one place cost a copy](labels-added-in-one-place-cost-a-copy.md)
- Fixed: [Behind PostgreSQL, lag is many syncs long](lag-is-many-syncs-long.md)
- Fixed: [A replica grew with every large transaction that it was behind by](lagging-replica-lists-every-spool.md)
- Fixed: [A write that waited kept the trees of all the statements after it](later-statements-wait-with-their-trees.md)
- Fixed: [A decoder with the least budget passed it during a fresh copy](least-decoder-passes-its-budget-in-a-fresh-copy.md)
- Fixed: [Hundreds of bulk writes that wait for a lock take a primary over `--memory`](lock-waiters-keep-their-batches.md)
- Fixed: [Statements that waited for a lock kept wide rows that no budget counted](lock-waiters-keep-wide-rows.md)
- **Open:** [A long default makes PostgreSQL's sender fail, so that jobs are not streamed](long-default-ends-streaming.md)
- Fixed: [After `ADD COLUMN` with a long default, one report takes a replica over its budget](long-default-exceeds-replica-memory.md)
- Fixed: [One open snapshot made a primary's memory grow with every large transaction](long-report-pins-primary-memory.md)
- Fixed: [One open snapshot makes a replica's memory grow with every large transaction](long-report-pins-replica-memory.md)
- Fixed: [Dozens of statements that compute for long on one row held up other sessions' commits](long-rows-take-all-background-threads.md)
- Fixed: [A lookup in a grouped view became a report](lookup-in-a-grouped-view-scans-the-table.md)
- Fixed: [A loop over an array took time by the square of its length](loop-over-an-array-takes-quadratic-time.md)
- **Open:** [Many partitions of many columns take the decoder beyond `--memory`](many-columns-overrun-decoder-memory.md)
- Fixed: [With 300 open jobs, two leaders held 292 and 286 MB of `--memory 256MB`](many-jobs-take-a-leader-over-its-budget.md)
- Fixed: [Hundreds of bulk inserts that waited for one row could take a primary over `--memory`](many-waiting-inserts-pass-the-budget.md)
- **Open:** [A migration that is rolled back to a savepoint and done again can cost a copy of all tables](migration-done-again-costs-a-copy-of-all.md)
- Fixed: [Each query of freshet_tables copied the catalog](monitoring-view-copies-the-catalog-outside-the-budget.md)
- Fixed: [A new label could set a small table aside during its copy](new-label-sets-a-table-aside-during-its-copy.md)
- **Open:** [With `pgoutput`, a new owner of the publication takes every table from readers during its copy](new-owner-of-the-publication-costs-a-copy-of-all.md)
- Fixed: [Thousands of small migrations stalled replicas for minutes](new-roles-stall-replicas-for-minutes.md)
- Fixed: [A replica that crashed soon after a loss raised the alarm for it a second time](old-loss-alarms-a-restarted-replica.md)
- Fixed: [One error while the last commit was read in the WAL stopped replicas, and cost a copy of all tables](one-failed-reading-costs-a-copy.md)
- Fixed: [After a restart, a load that had long committed was sent again](one-row-commit-waits-for-an-old-load-to-be-sent-again.md)
- Fixed: [One read-only session takes memory without bound](one-session-exceeds-memory.md)
- **Open:** [A transaction that was open at a decoder's start keeps the catalog polled, so that migrations cost copies](open-job-keeps-the-catalog-polled.md)
- Fixed: [Many open jobs with wide rows take the decoder beyond `--memory`](open-jobs-with-wide-rows-exceed-memory.md)
- Fixed: [Each open snapshot kept its own decoded catalog](open-snapshots-each-keep-a-decoded-catalog.md)
- Fixed: [The index of an open job's spool grew with the job, outside every budget](open-spools-index-grows-with-its-job.md)
- Fixed: [Open transactions lost a capped slot, and then no commit showed](open-transactions-lose-a-capped-slot.md)
- Fixed: [After many concurrent jobs, plain reports take a replica over its budget](overlapping-segments-exceed-replica-memory.md)
- **Open:** [With `pgoutput`, endless migrations that write rows and are always overtaken hold replicas back](overtaken-migrations-hold-replicas-back.md)
- Fixed: [A job's spilled row was read and written again for every few kilobytes of its next one](parked-row-is-spilled-again-and-again.md)
- Fixed: [A small decoder whose `--config` was a pipe could pass its budget](piped-config-exceeds-least-memory.md)
- Fixed: [Planning takes gigabytes outside any budget](planning-takes-all-memory.md)
- Fixed: [Behind PostgreSQL, the decoder's buffers ignore `--memory`](postgres-decoder-exceeds-least-memory.md)
- Fixed: [Prepared calls kept their functions outside the budget](prepared-calls-keep-their-functions-outside-the-budget.md)
- Fixed: [Prepared `SELECT *` statements overran the budget](prepared-select-star-overruns-the-budget.md)
- Fixed: [A primary goes far over `--memory` with a few ordinary sessions](primary-memory-outside-the-budget.md)
- Fixed: [A purge beside many open jobs held up all commits](purge-beside-open-jobs-holds-up-commits.md)
- Fixed: [Quoting a text again and again took memory without bound](quoting-again-and-again-has-no-bound.md)
- Fixed: [`RAISE` built its message outside the budget](raise-builds-its-message-outside-the-budget.md)
- Fixed: [The ranges of a copy filled a thin link ahead of a job](ranges-of-a-copy-overrun-a-thin-link.md)
- Fixed: [A small report could take seconds while many jobs' rows were folded](reads-amid-a-fold-step-over-its-tombstones.md)
- Fixed: [Beside hundreds of jobs, a read of 128 keys had no answer for 10 s](reads-queue-behind-jobs-for-wide-rows.md)
- **Open:** [After a reconnect, small commits waited while an open job was sent again](reconnect-makes-small-commits-wait.md)
- Fixed: [Records' types took memory without bound](records-shapes-are-never-freed.md)
- Fixed: [After a `REINDEX`, a small table's count holds up queries of other tables too](recount-holds-up-readers-of-all-tables.md)
- Fixed: [An emptied standby decoder could not refill, and `verify` then asked it](refill-meets-a-trimmed-spool.md)
- Fixed: [A statement of very many subqueries took six times its claim](refused-statement-takes-six-times-its-claim.md)
- Fixed: [`REINDEX CONCURRENTLY` could cost a copy of a table with two unique indexes and no primary key](reindex-concurrently-costs-a-copy.md)
- Fixed: [A renamed label in a default made each update cost a copy](renamed-label-in-a-default-makes-each-update-cost-a-copy.md)
- Fixed: [Renaming two labels in a row cost a copy of every table of that enum](renaming-two-labels-copies-every-table-of-the-enum.md)
- **Open:** [A small replica that catches up with the widest rows, while a query reads them, can pass its budget](replica-that-catches-up-with-wide-rows-exceeds-memory.md)
- Fixed: [Reports after many jobs with random keys can take a replica over its least budget](reports-over-many-jobs-can-pass-the-least-budget.md)
- Fixed: [Eight reports that computed rows of 4 kB took a primary to 440 MB of 256](reports-that-lengthen-rows-exceed-memory.md)
- Fixed: [Behind a standby, a restart beside open transactions reconnected without end](restart-behind-a-standby-reconnects-without-end.md)
- Fixed: [A restart dropped the jobs whose bookmarks exceeded one share of the budget](restart-drops-bookmarks-beyond-one-share.md)
- Fixed: [With text in a key, commits after a restart of the source wait until all its collations and time zones have been read](restart-waits-for-all-collations-and-zones.md)
- Fixed: [Each retained spool cost a kilobyte of memory that nothing counted](retained-spools-exceed-decoder-memory.md)
- Fixed: [A row that grows a column at a time takes a replica far beyond its memory](row-grown-by-updates-overruns-replica.md)
- Fixed: [A row stayed too large after its long column was dropped](row-stays-too-large-after-its-column-is-dropped.md)
- **Open:** [A lock on a table that is a column's type holds up all commits](row-type-makes-commits-wait-for-a-lock.md)
- Fixed: [Long rows that were computed for a write, or beneath a join, took a node over its budget](rows-computed-in-whole-batches-exceed-memory.md)
- Fixed: [Rows under an outer savepoint held up all commits](rows-under-an-outer-savepoint-hold-up-commits.md)
- Fixed: [A series joined to a few rows was a report](series-joined-to-a-table-is-a-report.md)
- Fixed: [`SET TABLESPACE` after a load of any table cost a copy](set-tablespace-after-a-load-costs-a-copy.md)
- Fixed: [A short query was planned as a report if its table's count ended meanwhile](short-query-becomes-a-report-as-a-count-ends.md)
- **Open:** [Hundreds of short but intricate writes that wait for a lock take a primary over `--memory`](short-statements-wait-with-their-trees.md)
- Fixed: [The slot moved to a bookmark that the standby decoder did not have yet](slot-passes-a-bookmark-that-the-standby-lacks.md)
- Fixed: [A slow standby held up commits, and could cost a copy of all tables](slow-standby-makes-commits-wait-for-an-open-job.md)
- Fixed: [A slow sync on the source made the active decoder doubt its slot](slow-sync-on-the-source-ends-the-hold.md)
- Fixed: [A job that writes many tables, or is slow, makes a replica grow with its small segments](small-segments-of-an-open-job.md)
- Fixed: [A sort under a large `OFFSET`, or under a collation, failed where it ought to spill](some-sorts-do-not-spill.md)
- Fixed: [A large sort by long text could fail where it ought to spill](sort-of-long-text-runs-out-of-memory.md)
- **Open:** [A source and its lone decoder that are restored from one moment can cost a needless copy of all tables](source-and-decoder-restored-together-now-cost-a-full-copy.md)
- Fixed: [After a restart of the source, commits waited for the WAL of old transactions](source-restart-makes-commits-wait-for-old-wal.md)
- Fixed: [Loading a table with many optional columns takes a replica over its budget](sparse-columns-exceed-replica-memory.md)
- Fixed: [A stalled sync on the source held back commits that were flushed already](stalled-sync-holds-back-flushed-commits.md)
- Fixed: [After `pg_surgery`, each reconnect cost a copy until the next commit](surgery-costs-a-copy-at-every-reconnect.md)
- Fixed: [Built-in primary: the definitions of thousands of tables exceeded `--memory`](table-definitions-overrun-the-primarys-memory.md)
- Fixed: [A table that an open load had written was taken for empty](table-with-an-open-load-is-taken-for-empty.md)
- Fixed: [A takeover waited for the server's timeout if the standby still heard its partner](takeover-waits-for-the-servers-timeout.md)
- Fixed: [Replicas showed nothing new while temporary tables were being made](temporary-tables-stop-replicas.md)
- Fixed: [Many tenants' functions made every commit late, for good](tenants-functions-make-every-commit-late.md)
- **Open:** [Two failovers within one file of archived WAL cost a copy of all tables](two-failovers-with-archiving-cost-a-copy.md)
- Fixed: [Uneven delay shut the bulk lane](uneven-delay-shuts-the-bulk-lane.md)
- Fixed: [Clients that had stopped reading kept two half-empty buffers each](unread-replies-keep-spare-buffers.md)
- Fixed: [Unsent pages of the catalog took a small decoder over its budget](unsent-catalog-pages-overrun-a-small-decoder.md)
- Fixed: [`ANALYZE` or `ALTER INDEX` before `REINDEX CONCURRENTLY` cost a copy while the catalog was polled](upkeep-before-reindex-concurrently-costs-a-copy.md)
- **Open:** [Long values that are computed within an expression take a node over its budget](values-within-expressions-exceed-memory.md)
- Fixed: [With one host in the URL, a wait that spanned a reconnection took a second more](wait-across-a-reconnection-takes-a-second-more.md)
- Fixed: [`WAIT FOR LSN` times out even for an old LSN until a decoder that has reconnected has caught up](wait-for-an-old-lsn-times-out-while-a-copy-waits.md)
- Fixed: [Of twenty `INSERT ... SELECT` that waited for one row, six got `53200`](waiting-inserts-of-reports-are-refused.md)
- Fixed: [With `--read wal`, open jobs with long values make their table refuse queries](wal-open-jobs-with-long-values.md)
- Fixed: [With `--read wal`, another database's commit that waits for a standby holds up all of ours](wal-other-database-holds-commits-up.md)
- Fixed: [The decoder's memory grows with a job's subtransactions](wal-savepoints-exceed-memory.md)
- Fixed: [Pieces of wide rows that were garbage stayed on the disk for ever](wide-garbage-leaves-pieces-on-disk.md)
- Fixed: [One wide row made a read by an index a scan of its table](wide-row-makes-an-index-scan-a-table-scan.md)
- Fixed: [Wide rows took a decoder of voters over its memory, the more so for each follower](wide-rows-exceed-decoder-memory.md)
- Fixed: [Wide rows took a replica over its least budget](wide-rows-exceed-follower-memory.md)
- **Open:** [Rows of many megabytes take a decoder of PostgreSQL over a small budget](wide-rows-exceed-postgres-decoder-memory.md)
- Fixed: [Copying rows of 15 MB takes the decoder beyond `--memory`](wide-rows-overrun-decoder-memory.md)
- **Open:** [Some windows over small partitions fail with `53200` and do not spill](window-of-small-partitions-does-not-spill.md)
- Fixed: [Hundreds of jobs that insert the rows of a query take a primary over `--memory`](writes-keep-their-queries-batches.md)

## False errors and refusals

- **Open:** [An array of `pg_lsn` is refused](array-of-positions-is-refused.md)
- Fixed: [A busy follower blamed its link](busy-follower-blames-its-link.md)
- **Open:** [A chain of correlated subqueries that begins with an outer row is `54001` from about its eighth step](chain-of-subqueries-from-an-outer-row-is-too-complex.md)
- **Open:** [A subquery that the source's plan drops still needs its grants](dropped-subquery-needs-a-grant.md)
- **Open:** [In a report within a function or a write, a condition with a subquery does not guard the conditions after it](guard-with-a-subquery-is-asked-last.md)
- Fixed: [Valid calls of listed functions were blamed as mistakes](listed-functions-blame-valid-calls.md)
- **Open:** [A `%TYPE` variable is refused if a replica cannot run its domain's check](percent-type-of-a-domain-is-newly-refused.md)
- Fixed: [A policy that asks for a grant never answered while another table was truncated](policy-never-answers-beside-a-truncating-job.md)
- **Open:** [A prepared statement is denied its type's schema after `SET ROLE`](prepared-statement-loses-its-schema-at-set-role.md)
- **Open:** [A `VOLATILE` call can fail in a left join that PostgreSQL removes](removed-left-join-runs-its-calls.md)
- **Open:** [A view's column with a revoked function is denied in a subquery whose reader drops it](revoked-column-is-denied-in-a-subquery-that-drops-it.md)
- **Open:** [A revoked overload refuses syntax that calls another](revoked-overload-refuses-syntax-that-calls-another.md)
- **Open:** [`set_config` of `quote_all_identifiers` is refused beside any column](set-config-of-quoting-is-refused-beside-a-table.md)
- **Open:** [A subquery fails for a row that a later step drops](subquery-fails-for-a-row-that-is-dropped.md)
- **Open:** [A view's unread aggregate of a revoked function closes the view](unread-aggregate-of-a-revoked-function-closes-its-view.md)
- **Open:** [An unused window that names a whole row is refused](unused-window-with-a-whole-row-is-refused.md)

## Clients and tools

- Fixed: [A decoder that had taken over blamed its own standby for its lag](active-decoder-blames-its-standby.md)
- Fixed: [`ALTER TABLE … RENAME` of a view was called a mistake](alter-table-calls-renaming-a-view-a-mistake.md)
- Fixed: [asyncpg could not pass a range](asyncpg-cannot-pass-a-range.md)
- Fixed: [asyncpg's pool failed every query](asyncpg-pool-fails-every-query.md)
- Fixed: [asyncpg took no codec, and SQLAlchemy could not connect through it](asyncpg-takes-no-codec.md)
- Fixed: [asyncpg was taken for JDBC](asyncpg-with-three-settings-is-taken-for-jdbc.md)
- Fixed: [A backup failed under the node's `--statement-timeout`](backup-fails-under-the-nodes-statement-timeout.md)
- Fixed: [psql took a part of a backup's view for one of its variables](backup-view-meets-a-psql-variable.md)
- Fixed: [A certificate that was signed with RSA-PSS locked every libpq client out](certificate-signed-with-pss-locks-psql-out.md)
- Fixed: [`certify` signed with another authority's key](certify-takes-another-authoritys-key.md)
- Fixed: [`source check` passed a source that had closed a function to the decoder](check-passes-a-source-that-cannot-be-followed.md)
- Fixed: [psycopg failed to close a named cursor that had run no query](closing-an-unused-named-cursor-fails.md)
- Fixed: [A cursor on a parent does not wait for a partition that is being copied](cursor-does-not-wait-for-a-partition.md)
- Fixed: [DECLARE failed beside a migration](declare-fails-beside-a-migration.md)
- Fixed: [JDBC and asyncpg never recovered from ADD COLUMN](drivers-never-recover-from-a-migration.md)
- Fixed: [Logins are refused for a moment after a login trigger's function is dropped or renamed](dropped-login-trigger-refuses-logins.md)
- Fixed: [Damage before the first copy turned `--read auto` into `pgoutput`](early-damage-turns-auto-into-pgoutput.md)
- Fixed: [An empty query made the DISCARD ALL after it fail](empty-query-makes-discard-all-fail.md)
- Fixed: [A cursor that had failed could not be closed](failed-cursor-cannot-be-closed.md)
- Fixed: [Fetching one row is refused if that row changes a setting twice](fetchval-of-one-row-that-sets-twice-is-refused.md)
- Fixed: [A short query did not wait for its function's table](function-does-not-wait-for-its-table.md)
- Fixed: [A grant on a built-in function failed `pg_dump`](grant-on-a-built-in-function-fails-pg-dump.md)
- Fixed: [An error whose handler was skipped passed for the application's own mistake](handler-is-skipped-and-its-error-reaches-the-client.md)
- Fixed: [The timeout for idle transactions ended a session that had only prepared a statement](idle-timeout-ends-a-session-that-only-prepared.md)
- **Open:** [The information schema's options of foreign objects are refused](information-schema-options-are-refused.md)
- Fixed: [`information_schema.parameters` is refused](information-schema-parameters-is-refused.md)
- Fixed: [`freshet inspect` called a log damaged if its node had been killed as it began a segment](inspect-takes-a-new-segment-for-damage.md)
- Fixed: [JDBC could not pass a time](jdbc-cannot-pass-a-time.md)
- Fixed: [JDBC's keywords were denied to ordinary roles](jdbc-keywords-are-denied-to-ordinary-roles.md)
- **Open:** [Under another `ApplicationName`, JDBC's values of opaque types become strings once it describes a statement](jdbc-values-change-type-at-the-fifth-run.md)
- **Open:** [A kept copy refuses every query of the catalog if the source was lost just after a migration](kept-copy-has-no-catalog-after-a-migration.md)
- Fixed: [A local threshold of similarity broke its connection](local-similarity-threshold-breaks-the-pooled-connection.md)
- Fixed: [A login of over 63 bytes could not see its own session](long-login-cannot-see-its-own-session.md)
- Fixed: [A misspelt `--publication` took every table off the replicas](misspelt-publication-empties-every-replica.md)
- Fixed: [`--log warning` turned the log off, and four other slips passed in silence](mistyped-settings-pass-in-silence.md)
- Fixed: [After SET ROLE, a monitoring role lost its login's sessions](monitoring-role-loses-its-own-sessions.md)
- Fixed: [On Freshet's own primary, one transaction with hundreds of changes of definitions is refused for lack of memory](one-migration-fills-the-share-of-definitions.md)
- **Open:** [A parameter that is declared by the oid of one of the source's own types is refused](parameter-of-the-sources-own-type-is-refused.md)
- Fixed: [An unused sequence failed `pg_dump`](pg-dump-fails-for-an-unused-sequence.md)
- Fixed: [A domain's default, a text search configuration or a table with no columns failed `pg_dump`](pg-dump-fails-for-ordinary-schemas.md)
- **Open:** [`pg_dump` of a replica or a kept copy fails once the source is lost, if there is a sequence](pg-dump-fails-once-the-source-is-lost.md)
- Fixed: [With `pgoutput`, `CLUSTER ON` or a replica identity that was set and quickly unset had a sound table set aside until `REINDEX`](plain-ddl-is-taken-for-a-switched-off-index.md)
- **Open:** [With `pgoutput`, DDL that is undone at once sets a sound table aside if the planner prefers another index to its key](plain-ddl-sets-aside-a-table-whose-key-cannot-be-probed.md)
- **Open:** [A portal that runs `CLOSE` of its own name succeeds](portal-can-close-itself.md)
- Fixed: [A prepared statement fails once the label that it names is renamed](prepared-statement-fails-once-its-label-is-renamed.md)
- Fixed: [psql's `\sf` is refused for a function outside the search path](psql-cannot-show-a-function-outside-the-path.md)
- **Open:** [`source check --queries` lists recorded searches that replicas answer](query-check-lists-searches-that-replicas-answer.md)
- Fixed: [`source check --queries` passed over a query after a byte-order mark or a line for psql](query-check-passes-a-file-with-a-byte-order-mark.md)
- Fixed: [`RAISE … USING TABLE`, `COLUMN` or `CONSTRAINT` gives an error without those fields](raise-loses-its-table-and-constraint.md)
- Fixed: [With `pgoutput`, `pg_restore` had nearly every table excluded](restored-tables-are-taken-for-an-excluded-one.md)
- Fixed: [`SET session.user_id` was a syntax error](set-of-a-name-that-begins-with-session-is-a-syntax-error.md)
- Fixed: [`--set-replica-identity` left a table aside whose key is a `tsquery`](set-replica-identity-leaves-a-tsquery-key-aside.md)
- Fixed: [A transaction that was open across a base backup was told that the store is damaged](snapshot-across-a-base-backup-is-told-of-damage.md)
- Fixed: [A space after a comma silently disabled the second upstream](space-in-a-list-disables-the-second-upstream.md)
- Fixed: [A command's portal, or one of a failed transaction, gets other replies than on the source](spent-portal-gets-another-reply.md)
- Fixed: [SQLAlchemy on asyncpg could reflect no table with an index](sqlalchemy-on-asyncpg-reflects-no-indexed-table.md)
- Fixed: [A pool's login could not prepare a statement before SET ROLE](statement-cannot-be-prepared-before-set-role.md)
- Fixed: [`status` did not name the standby that held commits back](status-does-not-name-the-standby-that-holds-commits.md)
- Fixed: [A temporary table on the source failed JDBC's metadata of all schemas](temporary-table-on-the-source-fails-jdbc-metadata.md)
- Fixed: [A session's own settings could take only 8 kB](tenant-settings-over-8-kb-are-refused.md)
- **Open:** [`pg_ls_waldir()`, `pg_settings.short_desc` and another database's size are placeholders](three-answers-for-monitors-are-placeholders.md)
- Fixed: [New checks refused `1x` behind PostgreSQL 14, a writer's `LOCK`, and an array of `cardinal_number`](three-forms-that-new-checks-refused.md)
- Fixed: [A change of time zone ended a cursor of integers](time-zone-ends-a-cursor-of-integers.md)
- Fixed: [A TRUNCATE of one table failed all of `freshet verify`](truncate-of-one-table-fails-verify.md)
- **Open:** [With `pgoutput`, a table is set aside if its key's composite type has ever lost a field](type-that-lost-a-field-before-its-table-was-made-is-no-key.md)
- Fixed: [In a transaction, a statement failed if a migration came between its Parse and its Execute](uncached-asyncpg-fails-beside-a-migration.md)
- Fixed: [A query that no client had prepared failed beside a migration](unprepared-query-fails-beside-a-migration.md)
- Fixed: [With `--publication` and `--exclude`, an upgrade or a restart can exclude tables that are not published yet](unpublished-table-is-taken-for-an-excluded-one.md)
- Fixed: [`user remove` took a mistyped directory for a missing user](user-remove-takes-a-typo-for-no-such-user.md)
- Fixed: [`freshet user set`, run as root, locked everybody out](user-set-as-root-locks-everyone-out.md)
- Fixed: [A login trigger with `current_time`, `inet_client_addr()` or a write that it catches keeps every role out](usual-login-triggers-keep-every-role-out.md)
- Fixed: [`freshet verify` did not name a table that a replica could not read, and compared no further one there](verify-does-not-name-a-table-that-gives-xx001.md)
- **Open:** [Behind a standby, `freshet verify` fails beside many rolled-back savepoints](verify-fails-behind-a-standby-beside-savepoints.md)
- Fixed: [`freshet verify` failed beside frequent `TRUNCATE`s](verify-fails-beside-frequent-truncates.md)
- Fixed: [`freshet verify` failed beside many rolled-back savepoints](verify-fails-beside-many-savepoints.md)
- Fixed: [`freshet verify` failed while a spare decoder was down](verify-fails-while-a-spare-decoder-is-down.md)
- Fixed: [`freshet verify` waited ten minutes at most](verify-waits-ten-minutes-at-most.md)
- **Open:** [A new table whose first column was widened unseen is taken for an excluded table's partition](widened-column-is-taken-for-a-detachment.md)

<!-- to here. -->
