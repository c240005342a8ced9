# Tests that the fixes changed, reviewed

- **Topic:** Testing

This is an independent, model-run review by reading, with nothing built or run, of every test of `d86555c7` that had been changed, moved or deleted by `c80f85a1`.

| Test and file | The change | The verdict |
|---|---|---|
| `a_watch_logs_in_as_soon_as_it_begins`, `crates/postgres/src/connection/promotions.rs` | Deleted when the watch was rewritten. The test in its place checks something else. | **Laxer.** The new watch does log in at once, but nothing holds it to that, so a wait across a reconnection could take a second more again. That bug's entry still names the test. To restore it, put it back with `watch.run(&source, 1)` for `watch_address`. |
| `a_copy_loses_an_excluded_column_that_has_taken_a_dropped_ones_name`, `postgres_source/kept_copies/set_aside_tables.rs` | The replica now catches up between the migration and the decoder's restart. | **Laxer.** The old assertion was too eager for the other order, but that order is now gone: the exclusion arrives before the drop and the rename. The new unit test in `narrow_store.rs` has no rename and no second narrowing, so a copy that kept the wrong column for good could pass. To restore it, add a round that kills the decoder before the migration, never salvages `hunter`, and waits for a copy with only `id` and `note`. |
| `Pair::plan`, `postgres_source/meaning/mod.rs`, and so every test of plans that calls it | It runs each `EXPLAIN` twice and throws the first plan away. | **Laxer.** The aim was to wait for a copy, but it also hides a plan that is wrong only the first time. With `ANALYZE`, the query has already run once. To restore it, wait until `freshet_tables` has no table that is `copying`, and explain once. |
| `a_view_that_is_slow_to_print_gives_way_to_a_migration`, `postgres_source/views.rs` | It takes any statement with a timeout for the printing, and tries again if it sees none in 20 s. | **Laxer.** The old test could hang on a fast core. But a cancelled batch now satisfies it, so a view that is printed alone could keep its locks for 25 s unnoticed. Today both go through one call. To restore it, demand one cancellation under `1s` and one under `25s`, with a view that is slow enough for the second. |
| `so_it_is_if_pg_surgery_has_come_and_gone_unseen`, `postgres_source/untold_changes.rs` | This expected failure became two tests. One has a key, stops the decoder for the surgery, and waits for a count. The other has no key and keeps the marker. | **Laxer.** No test has a table with a key under a running decoder, or shows that its answers are wrong until the count. The bug's entry admits that delay. To restore it, run the passing test also with no restart, and keep the old test as an expected failure, with `SometimesSaying`. |
| `an_update_from_before_a_key_was_valid_again_is_left_to_the_copy`, `postgres_source/wal/open_writers.rs` | The index is invalid from the start. It demands that the copy waits and happens, in three variants. | Stricter for what its name says, and **laxer** by one case. The old story checked the rows after an index was made invalid while followed, and valid again beside an open change of a key. Wrong rows there would now pass. To restore it, keep the old body under another name. |
| `waits_pass_while_the_source_refuses_new_logins_or_is_slow_over_them`, `postgres_source/standbys/successors.rs` | Renamed to `waits_time_out_while_…`. With no logins, a wait must time out, and pass with `confirm_waits = off`. The slow half waits for a real position. | Outdated by a deliberate change, and replaced by a stricter one. |
| `catching_up.rs`, and in `postgres_source/`: `positions.rs`, `short_lived.rs`, `standby_source.rs`, `standbys/waits.rs` | `confirm_waits = off` stands where `max_source_silence = 0` meant "ask nobody". `positions.rs` also checks that the old setting no longer skips the proof. | Outdated by a deliberate change, and replaced by ones as strict. |
| `an_outrun_transaction_that_has_lost_its_bookmark_costs_a_copy_only_if_it_commits`, from `wal/resuming.rs` to `wal/outrunning.rs` | Renamed. It demands one copy of the committed job's table, none of the aborted job's, and no second copy of all. | Outdated by a deliberate change, and replaced by a stricter one. |
| The replay under a cap, `postgres_source/wal/replay/` | A session may no longer end by asking for a fresh copy, so each must reach the source's last rows. | Outdated by a deliberate change, and replaced by a stricter one. |
| `a_dump_of_a_replica_restores_and_postgres_fdw_reads_it`, `postgres_source/tools/mod.rs` | The replica restarts with `--insecure` before the other server reads it. | Outdated by a deliberate change, since other local users are now refused. Its assertions are the same. |
| `a_test_that_lacks_a_program_fails_unless_it_may_be_left_out`, `tools/runner/tests/runner.rs` | It follows the runner's new last lines, and demands that they are last. | Outdated by a deliberate change, and replaced by a stricter one. |
| `nor_if_the_new_server_refuses_the_decoders_login`, `postgres_source/standbys/successors.rs` | The marker is off. The refusal comes from `pg_hba.conf` and not from `NOLOGIN`, a named host is tried too, and the status must say why. | Stricter. |
| `a_capped_slot_outlives_open_transactions_and_those_a_restart`, from `wal/resuming.rs` to `wal/outrunning.rs` | It also forbids a copy of the one table. The replica now catches up after the restart, before the jobs commit. | Stricter. The old test also waited for the decoder to be ready, and the replay restarts at every point. |
| `rows_that_the_source_loses_in_a_cluster_leave_the_replicas_too`, `postgres_source/untold_changes.rs` | Two indexes are by `id` and no longer by `note`, so that the source does lose rows. There are three more cases. | Stricter. |
| `Shows::Sometimes`, `harness/open_bugs.rs`, and its three tests in `postgres_source/lost_in_restores.rs` | It took any failure, and is gone. The three now take only `57P03`. | Stricter. They still pass whether or not their bug shows. |
| Two tests in `postgres_source/dumps.rs`, one in `standbys/freshness.rs`, one in `rare_queries.rs`, and the lists of versions in `formats/mod.rs` | More assertions, cases and samples. | Stricter. |
| The runner's supervisor, `tools/runner/src/supervisor.rs` | Each test has its own process session, and so a fair share of the processors. | As strict. No limit has changed, though a race that needs a starved node may show less often. |
| The tests of `crates/stream/src/lanes/window.rs` | Moved to `window/tests.rs`, line for line. | As strict. |
| `postgres_source/upheaval/`, and `pgbouncer_finds_them_with_its_auth_query` in `passwords.rs` | Parts are shared with new tests. Seeds, draws, counts and settings are the same. | As strict. |
| New tests that cannot fail: 6 of about 180 | Five are marked `SometimesSaying`: all four in `postgres_source/starved_tables.rs`, and `an_idle_decoder_does_not_keep_firing_the_login_trigger` in `source_upkeep.rs`. The sixth is `root_does_not_leave_its_files_in_another_users_directory` in `kept_copies/moved_aside.rs`. | The five pass whether or not their open bug shows, and fail only for another reason. The sixth checks nothing unless root runs it, and is then not reported as left out. |
