# The tests that changed since `794afb5a`, reviewed

- **Topic:** Testing

A test may be replaced only by one as strict. This is a model-run review of `794afb5a..9a8274d1`, by a reviewer that wrote none of it.
It is by reading alone: nothing was built or run, and no remedy below has been tried.

## Counts

Functions marked as tests rose from 2,383 to 2,460. Fourteen names are gone, and 91 are new. No released sample has changed.

| Gone | Now |
|---|---|
| `a_wait_passes_once_a_delayed_standby_replays_more_after_a_dropped_link`, `a_wait_does_not_pass_after_a_restore_of_a_primary_that_the_url_does_not_name`, `nor_if_another_standby_stands_between_the_two`, `but_waits_pass_again_after_a_mere_restart_of_that_primary` | `a_wait_is_refused_while_the_url_names_no_primary…` |
| `a_revoked_built_in_function_does_not_run_behind_its_operator`, `a_revoked_function_does_not_run_behind_the_standards_syntax`, `a_revoked_helper_of_the_catalog_does_not_run`, `an_assignment_runs_no_revoked_cast` | `a_role_that_has_lost_a_function_which_runs_unnamed…`, and `a_call_that_may_mean_a_revoked_overload…` |
| `a_variable_keeps_its_domain_after_set_role` | `a_variable_whose_domain_differs_by_role_is_refused` |
| `a_volatile_function_that_polls_sees_a_later_commit` | `a_volatile_function_that_polls_for_a_row_is_refused` |
| `a_new_owner_is_no_trace_of_an_excluded_name` | `a_new_owner_puts_a_table_in_doubt_only_if…` |
| `a_variable_cannot_take_its_type_from_a_table_in_a_closed_schema` | `…_from_a_closed_schema` |
| `a_view_that_is_broken_or_has_no_exact_query_is_named_and_costs_no_table` | `a_view_that_is_broken_is_named_and_costs_no_table` |
| `a_position_in_the_physical_wal_keeps_up_with_a_standby_and_is_never_inside_a_record` | `a_position_keeps_up_with_a_standby…` |

## Laxer

[Fair time](505-failures-by-chance.md) stretches a limit by the load for each core, up to four times. The product's timers do not stretch. Under `taskset` the
whole machine's load is divided by the few cores, which overstates it.

| Test | How | Remedy |
|---|---|---|
| Every `wait_for` of a withdrawal, as in `until_lost_order_is_withdrawn` | 120 s may become 480. From a stretch of 2.5, the replica's own refusal after 300 s of silence passes it | A `STRETCH_MAX` of 2 |
| `late_withdrawals`: `a_decoder_that_has_lost_its_disk…`, `nor_does_one_whose_disk_is_old` | 15 and 20 s ruled out the wait of 30 s for a partner. That passes from 2 and 1.5 | The clock's time, in the quiet lane |
| `lost_in_restores::a_standby_is_sent_a_landmark_at_once…` | 45 s ruled out five periods of 10 s. They pass from 1.12 | The same |
| `owners_work::a_migration_does_not_wait_for_a_decoder…` | From 2, a hang-up after 10 s passes for the one after 1 or 2 s | The same |
| `job_delays::a_job_does_not_wait_for_the_copy…`, `slots_out_of_reach::a_standby_decoder_takes_the_slot…` | Only near 4: the copy takes an estimated 100 to 190 s, and a server's default `wal_sender_timeout` is 60 s | A `STRETCH_MAX` of 2 |
| `going_on::a_commit_of_another_database…` | 5 s became 120. It still finds an endless wait, but none that a timer ends | `promptly(5, …)` |
| `upheaval`, and its `front_ends` | No `CLUSTER` after any rollback to a savepoint, for any table and version. The test was right: [replicas differ](bugs/rows-that-cluster-loses-stay-on-replicas.md). Its stand-in passes either way | Mend the bug, and restore the load |
| `catching_up::nor_if_both_restores_keep_running` | It no longer writes as far as the other restore, which was the bug. That is [still open](bugs/bare-lsn-of-another-running-history-passes.md), and its marker went to another story, as `SometimesSaying` | A fixed distance in tests, and the old body and marker |
| `catching_up::not_even_if_the_two_go_on_from_one_place` | Its body is the same, but the two now go on from different places | The same distance |
| `takeover::so_it_does_rather_than_empty_a_stream…` | Writers are held during the restart. Its assertions are the same, but the race that it avoids gave a false warning of lost commits, which has no test | A test of that warning |
| The merged test of revoked functions | It lacks a written `::varchar(2)`, `SIMILAR TO` and `LIKE … ESCAPE`. The other forms are checked more exactly | Three more rows |
| Two in `failover`, three in `lost_in_failovers` | The primary dies in silence, where it crashed. That is mostly harder, but these stories no longer have a reset connection | Run both |
| `formats` | 10 is not in `SAMPLED`, so a new kind of file or a changed layout of it fails nothing. The switch is old, but unreleased versions used to have samples. 7 to 9 are checked as before | Record 10 before it is released |

## Replaced by a new rule, which the manual states

| Test | Rule |
|---|---|
| The four waits; `max_source_silence = 0` in `standby_source` and `positions` | A bare LSN is refused while the URL names no primary. The setting is made only then, and the other assertions stay |
| Revoked functions: other queries are no longer answered. The text of the marker of `the_standards_syntax_runs_though…` | Such a role is refused altogether. That open bug is wider than it was |
| `--lift` in two of `source_definitions`; `the_rows_of_a_table_that_is_not_in_the_list…` | An unlisted table's row type is private. The two keep their assertions |
| `dumps::a_dump_fails_while_the_source_has_a_large_object` | With `pgoutput` a dump fails until `REINDEX`, and that is asserted |
| `with_pgoutput_a_row_that_pg_surgery_removes_is_gone`; `every_type.sql` | Tables are set aside beside `pg_surgery`. The marker is on the case that is left, and is still firm |
| Three queries of `a_denied_name_is_refused_even_where_it_is_not_read` | An unused window has only plain keys |
| The variable's domain, the polling function, `a_call_of_a_literal_by_a_domains_name…` | A refusal, where the expected failure asked for the source's answer |
| `a_new_owner_puts_a_table_in_doubt…` | Its old case must pass, after a new wait for the first copy. A free name puts a table in doubt |
| `documents` | The README lists no bugs. The other lists are generated, and checked |

## As strict, or stricter

| Test | Why |
|---|---|
| `backup`, five tests | Views that were given up must now load right. The qualified view went to `views_of_many_ages…`, and a view that is truly broken took its place |
| Markers taken off in `unenforced_keys` (4), `variables` (2), `names`, `set_aside_tables`, `untold_changes`, `differences` and `so_does_one_that_is_unlike…` | The same assertions, or more |
| Markers taken off in `restores` and `overwrites` | Their limits of 15 s belonged to the markers. The second has default settings now, and so shares the first row of "Laxer" |
| `promptly` in `steady_lag`, `waiting`, the rest of `late_withdrawals` and `owners_work`, `positions` and `waits` | The same on an idle machine. No timer was found within four times the limit |
| `going_on::a_long_value_shows…` | The first read must be right |
| `wal::restarts`, `wal::resuming` | A wait before the fault sets up what their count of resumptions assumes |
| `wal::catalog`, `new_files`, `catalog_rows`; two waits in `streaming` and `waiting` | The same tablespace, catalogs and deadline |
| `nor_for_a_commit_that_a_restore_has_lost`, `drivers::sessions`, `ranged_copies`, `wal::replay`, a closed schema's names | More assertions |
| Unit tests in `history/proof.rs` and `translate` | Twice the servers; both front ends. The others follow new types |
| No `take_turn`; a link's `Reset`; the template of `initdb`; `needs`; the choice of the second front end | No assertion changed. A missing program still fails `make test` |
| The quiet lane | The same bodies, beside less load |

## Bugs that are marked as fixed

By their own files, four are fixed only in part, and what is left has no test:
[invalid statements](bugs/some-invalid-statements-are-answered.md), [handlers](bugs/handler-misses-an-error-of-planning.md),
[polling functions](bugs/volatile-function-never-sees-a-later-commit.md) and [`create_hypertable`](bugs/create-hypertable-fails-on-the-source.md).
They now say so, and are among the known issues. [Waits behind a delayed standby](bugs/waits-time-out-behind-a-delayed-standby-after-a-dropped-link.md) ended by a
refusal, and so is rather closed than fixed.

## Promises, and upgrades

No promise is weaker. The two limits that `docs/guarantees.md` has gained, on failovers and on late standbys, were in `docs/setup.md` before.
The changelog lacked steps for seven changes, and now has them.
