# Why tests failed by chance

- **Topic:** Testing

## The problem

The suite of `794afb5a` failed about every other whole run, each time in another test. Most of those passed twenty times of twenty alone.
Each was provoked by running copies of it on a few cores, or measured from outside. All figures are from a 32-core machine that was two to four times oversubscribed.

## The causes

| Test | Cause | Mended by |
|---|---|---|
| `waiting::clients_that_stop_reading_a_range_of_keys_fit` | [Stalled connections kept spare buffers](bugs/unread-replies-keep-spare-buffers.md). A script with the same load peaked at 264 and 274 MB of 256, and at 205 after the fix (quick builds) | The product |
| `budgets::so_does_one_that_reads_their_rows_from_the_wal` | Probably [a catalog that was sorted for each part](bugs/catalog-in-parts-is-sorted-for-each.md). Two runs that fell back to parts took 74 and 76 s, and four beside them 32 to 41. Three whose logs were not kept took 94 to 105. No run failed, and the original message is lost | The product |
| `wal::new_files::rows_that_move_by_whole_pages_are_kept` | Its set-up had `COPY` write a row to `mkdir`, which may have ended: a broken pipe in 2 runs of 24 | The set-up |
| `wal::restarts::a_job_that_is_older_than_the_slot…` | No bookmark is left while an older job is read again, and it did not wait for that. By reading | The set-up |
| `wal::resuming::a_job_keeps_its_staged_rows…` | It wiped the decoder before the replica need have had the last bookmark. A decoder also fetches spools for only 1.5 s, by design. By reading: 8 runs of 8 passed | The set-up, and the quiet lane |
| `recovery::so_does_the_only_replica_while_a_fresh_copy…` | A decoder that retains little holds its first copy for 5 s, and the replica is started only then. A slow start costs a copy more. By reading, after one failure; `copies::a_new_replica_takes…` counts alike | The quiet lane |
| `upheaval` | [PostgreSQL's `CLUSTER` loses rows](bugs/rows-that-cluster-loses-stay-on-replicas.md) after a rollback to a savepoint | The load, and a test of its own |
| `odd_catalogs::a_second_decoder_stands_by…` | Starvation: 12 s alone, and once 107 | Fair time, below |

Wrong guesses: that the third was a deadlock with `VACUUM FULL` of the catalogs, or the watch for floods of DDL; and that the second's peak depended on how the
program had come into the page cache (55.7 to 57.9 MB in three ways, which is its usual spread).

The second test is also near its budget. The shipped build peaked at 58 to 59 MB of 64 in four runs, and at 57 in three with one arena. So a decoder under 128 MB now has one
arena, as a small replica does. Its cost in speed has not been timed. Turning off the threads' caches too gave 54.7 and 57.0 on a quick build, against 55.6 and 56.1, and was left out.

## Limits on time

| Option | For | Against |
|---|---|---|
| Longer limits | Simple | Every run is laxer, on an idle machine too |
| Give up only when nothing has moved | Exact | Each wait needs its own measure of progress, and a loop of reconnections moves |
| A clock that tests advance | Exact | It does not reach PostgreSQL's timers, and about 320 constants would have to be judged |
| **Fair time** | One file. Unchanged while each thread has a core | Laxer on a crowded machine, by up to four times |

[Fair time](../tools/e2e/tests/e2e/harness/patience.rs) divides the clock's time by the load for each core. `wait_for`, `sql` and `promptly` count it. `within` stays on the clock,
for open bugs alone: a longer limit there could let a fallback end the hang, and fail the marker.

## Tests that were changed

| Test | Change | Why it is as strict |
|---|---|---|
| The third to fifth above, and `wal::catalog::rows_in_a_file_that_no_reading_saw…` | The set-up, or a wait before the fault | No assertion changed |
| `upheaval`, and its `front_ends` | No `CLUSTER` after a rollback to a savepoint in one transaction | It is narrower by that form, which has an expected failure instead |
| `going_on::a_long_value_shows_beside_open_jobs…` | No limit of 5 s | The first read after catching up must be right, with the jobs still open |
| `going_on::a_commit_of_another_database…` | No limit of 5 s | The other commit is held for good, and is checked to be waiting still |
| `late_withdrawals`, two in `owners_work`, and one each in `job_delays`, `slots_out_of_reach`, `steady_lag`, `lost_in_restores` and `waiting` | `promptly` for `within` | The same seconds on an idle machine. They rest on the product's timers, so order cannot replace them |
| Two waits in `streaming` and `waiting` | A second deadline around `sql` is gone | `sql` has the same one |

## What is left

- The nearest to their budgets, of 84 tests of memory on the shipped build of `794afb5a`: `budgets::a_replica_fits_beside_open_cursors_on_a_join` (143 to 153 MB of 160, in seven runs),
  `statement_memory::planning_a_long_union_fits` (141 to 145 of 160) and `crowds::twelve_hundred_writes_that_wait…` (215 to 234 of 256).
- `takeover::so_it_does_rather_than_empty_a_stream…` failed once with `pgoutput`. Its decoder restarts with 100 kB of retention. The replica called while that was opening, was refused,
  and came back over 2 s later, when the log had been trimmed. It then also warned, falsely, of lost commits. The quiet lane only narrows that race. The set-up should keep the source away until the replica follows.
- The markers of races have no pause points.
