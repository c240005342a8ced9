# Tests and promises that the work on speed changed, reviewed

- **Topic:** Testing

This is an independent, model-run review by reading, with nothing built or run, of the tests and documents of `56fcf091` that had been changed by `981aaeff`, of the tests that are new there, and of the change to the samples' test since `1b3ebde0`.

## Changed tests

| Test and file | The change | The verdict |
|---|---|---|
| `check`, `postgres_source/locales/large_reports.rs`, and so both of that file's tests | It sets `enable_nestloop = off` before it compares any answer. | **Laxer.** Only the plans need that setting. No query is now compared as a user would run it, so a wrong answer by row over these large tables, or after a run has turned into a report, could pass. To restore it, also call `assert_same` before the `SET`. |
| `a_decoder_that_starves_its_jobs_is_left_but_not_a_relay_whose_link_we_would_share`, `crates/replica/src/upstreams/tests.rs` | It demanded that a starving relay is never left. Three tests stand in its place, with the same times for the decoder. | Outdated by a deliberate change, and replaced by stricter ones. They bound the trials beside a full link, and forbid any while a relay catches up. |
| `statements_are_counted_by_shape_…` and `explain_analyze_has_the_whole_time_…`, `postgres_source/statements.rs` | `corr` is the example of a report, since `stddev` now runs by row. | Outdated by a deliberate change. Their assertions are the same. |
| `samples/wire-11/messages.txt` | `Receipt` carries a position, and `Compared` is new. | Outdated by a deliberate change. Version 11 is not in `RELEASED`, and no released sample has changed. |
| `a_decoder_and_its_replica_go_on_from_each_sample`, `formats/behind_postgres.rs` | It takes the decoder's position only once that equals all that it has received. | Stricter. The replica must get at least as far as before, and the decoder must release its whole log. The failure that led to it was never reproduced, so its cause is not proved. |
| `a_table_answers_beside_overlapping_jobs_…`, `postgres_source/stale_senders.rs` | The marker is off. Rounds go on until two answers, where there were eight. Each answer is compared with the source's, and streaming must resume. | Stricter. The old test passed with no answer at all. |
| `a_copy_loses_an_excluded_column_that_has_taken_a_dropped_ones_name`, `kept_copies/set_aside_tables.rs` | A second round kills the decoder before the migration. | Stricter. It restores the order that was lost, though it salvages only the last copy, and knows that by a piece of debug text. |
| `a_view_that_is_slow_to_print_gives_way_to_a_migration`, `postgres_source/views.rs` | It demands one cancellation under `1s` and one under `25s`. | Stricter. It restores what was lost. |
| `Pair::plan`, `postgres_source/meaning/mod.rs` | It no longer waits for copies to be stored. | Stricter. |
| `upheaval/mod.rs` and `upheaval/senders.rs` | No comparison may find a difference. | Stricter. Seeds, draws and counts are the same. |
| One test each in `check.rs`, `lasting_exclusions.rs`, `roles/late_rights.rs` and `meaning/indexes.rs`; `monitor/src/diagnosis/tests.rs`; `translate/src/catalog_patch.rs`; `store/tests/store/indexes.rs` | More assertions and cases. | Stricter. |
| `groups.rs`, `selects.rs` and `nested.rs` in `tools/differential/src/generate` | The keyed and nested schedules also draw grouping sets, windows, `INTERSECT`, `EXCEPT` and a row that is `IN` a subquery. | As strict, and wider. The same seeds give other queries, every old form is still drawn, and the least share that must run by row is the same. |
| `scan_in_any_order`, `crates/store/tests/store/rig.rs` | A scan of three columns, which is a quarter of the model's, builds no image. | As strict. The same rows are demanded, on one more path. |
| The replay's sizes, `postgres_source/wal/replay/session.rs` | The new `unspilled_entries` is 0, and one new manner has no snapshots. | As strict. The usual 16 entries are left to the unit tests and `wal/many_jobs.rs`. |
| `tools/sim/tests/sim/resuming.rs` | Its front end sorts and then syncs, and opens with `open_whole`, as the real one does. | As strict. No seed, limit or assertion has changed. |
| `tools/fuzz/src/pgoutput.rs` and `crates/translate/src/tests.rs` | The new `Question::Commits` ends the input, or is unreachable. | As strict. Neither tries the answer to it. |
| `a_short_plan_that_is_too_long_or_fails_…`; the purge in `stale_senders.rs`; `server/tests/sql/table_waits.rs`; the tests in `overtaking.rs`, `tally.rs` and `ledger.rs`; `harness/machine.c`; every `IndexRead` | Helpers are shared or extended, a message says more, or a signature has changed. | As strict. |

## Changed promises

| Page | The change | The verdict |
|---|---|---|
| `recover.md`, two decoders | A "stuck" decoder is replaced after 1.5 s, and one that takes long over a step "keeps the slot". | **Weaker, and not said in full.** An endless loop used to cost seconds, and now keeps the slot for ten minutes (`STEP_MAX` in `pulse.rs`). A longer step loses it. Say "blocked" for "stuck", and give the ten minutes. |
| `known-issues.md`, lost data | Behind a standby, "a transaction may show late", where a commit could "show in part". | **It understates an open bug.** [Later commits show without that transaction](820-comparing-migrated-tables.md#the-known-gaps), which is a wrong answer and not lag. Say so. |
| The same sentence | Wrong rows stay "until their table is compared". The advice to run `freshet verify` is gone. | Still listed as a bug, with no expected failure. A table that is migrated more often than it can be read is never compared. Say so, and put the advice back. |
| `known-issues.md`, crashes and delay | Not changed. | **Stale.** It still lists what the journal calls fixed: decoders that oust each other, the loop of reconnections behind a standby, an index that fills a disk, and the three bugs of many jobs. |
| `sql.md`, refusals | A key of grouping sets beside its cast to a precision is refused. | **Weaker.** It mends a wrong answer, but also refuses casts that do round, since a replica is not told a column's precision. [The bug's entry](bugs/rounded-key-of-grouping-sets-is-a-second-key.md) should record that cost. |
| `migrations.md` | The decoder may turn streaming off, with a pause of up to 21 minutes, and large transactions then hold up later ones. | Weaker. It is the cost of a fix, and is stated. |
| `operate.md` and `migrations.md` | A migrated table is read again, and that holds back `VACUUM` for the whole scan. | Weaker for the source. It is the recorded cost of a fix. |
| `setup.md` | Followers go around a relay that is 5 s behind on a job, so changes may cross a long link more than once. Up to two more connections are needed. | Weaker. Both are costs of fixes, and are stated. |
| `recover.md`, full disks | Near its reserve a node builds no more of its indexes. | Weaker. It is the recorded cost of a fix. |
| `README.md` and `known-issues.md` | Six bugs join the list, and one leaves it. | Each of the six has an expected failure. No other changed sentence states an open bug as a limit. |

## New tests

| Test and line | The doubt | The repair |
|---|---|---|
| `a_job_that_makes_and_loads_partitions_…`, `stale_senders.rs:640` | **It may fail by chance.** It counts all readings of the catalog, and those also come by the clock: up to 31 a second when idle, and 250 when awaited. So a slow run raises the count. Its bound of 1,500 also lets each of 1,000 partitions have a reading, against its name. | Count only the readings that the stream stood still for, and bound those well below 1,000. |
| `two_decoders_get_past_a_migration_of_a_million_columns`, `signs_of_life.rs:35` | **It was narrowed to `--read wal` after it failed with `pgoutput`,** where the source's sender took minutes. So no test has a long step with `pgoutput`. It also passes if the slot changes hands. | Add a smaller case with `pgoutput`. Demand that the standby has never taken over. |
| `both_decoders_sync_a_frame_at_once_…`, `held_syncs.rs:98` | **`syncs > 0` cannot fail,** since it counts from the standby's start. The checkpoints would sync the frame anyway, so nothing shows that the standby syncs at once. | Hold both decoders' syncs, and wait until each has one waiting. |
| `a_new_role_has_no_view_searched_again_…`, `hidden_defaults.rs:115` | It demands exactly one search before the new role, so a first reading that is cut short and repeated would fail it. | Demand at least one, and no more afterwards. |
| The second round of `a_view_that_is_slow_to_print_…`, `views.rs` | Each try adds one arm, and a missed one takes 20 s of the 120. A fast core has some six tries to need over a second. | Double the arms at each try. |
| `a_bookmark_holds_only_the_savepoints_that_are_new`, `wal/many_jobs.rs` | It has only an upper bound, and so passes if its counter stands still. | Also demand some growth. |
| `nor_by_the_older_name_of_an_index`, `roles/late_rights.rs:68` | It is marked `SometimesSaying`, and so passes whether or not its open bug shows. | None while the bug is a race. |
| `signs_of_life.rs:96` and `standbys/receipts.rs:162` | They forbid any reopened connection while the prober is stopped, and the decoder gives a silent one up after 30 s of the clock. | None: only a stall of some 25 s would fail them. |
