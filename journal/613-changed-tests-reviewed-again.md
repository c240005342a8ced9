# The tests, promises and formats that changed since `6b3d3177`, reviewed

- **Topic:** Testing

This is a model-run review of `6b3d3177..54e2e7fa`, and of five changes that [506](506-changed-tests-reviewed.md) came too early for. The reviewer wrote none of it.
It is by reading, except where it says what was run. Those runs used quick builds, at a load of 60 to 150 on 32 cores.

## Promises

| Change | Verdict |
|---|---|
| With `--max-source-silence 0`, a replica started while the source was away | It broke promise 6, and [is taken back](553-pgoutput-tables-that-come-late.md#a-start-while-the-source-is-away) |
| A replica whose disk stays full [gives up its store](550-replicas-that-come-and-go.md#a-full-disk) | **It narrows "Reads go on" of a full disk,** for the time of one base backup. The reviewer would have kept it. It was taken out afterwards, with the half of its test that is named below |
| The slot moves past an open transaction at half its cap | No promise is touched. A transaction that loses its bookmark now costs a copy from half the cap on, where it took the whole |

Five changes of documented behaviour had no step in the changelog, and now have one: the full disk, errors in the log, `pg_read_all_stats`, the count after `CLUSTER`, and `verify` beside an extension.

## Laxer

| Test | How | Remedy |
|---|---|---|
| `wal::replay`, every story | A session that asked for a fresh copy over a lost bookmark passed, even with no cap | Restored: it passes only under a cap |
| `joining::a_replica_that_a_job_has_filled…` | Two base backups became two or more, in the commit that mended the third. So nothing tests that a donor which lags is passed over | None yet. A donor that has the job's commit and has yet to store its rows can still cause a third, so the old count would fail by chance |
| `recovery::a_fresh_copy_that_ends_amid_migrations…` | The migrations [now rest](610-two-tests-that-raced-with-the-decoder.md). Each wrong answer that it could find, it still finds, but a replica that never got fresh beside them would pass | None. That part asked for a speed |
| `meaning::indexes::one_replica_may_skip…` | BRIN is built now. The status must name another index, and no longer why that is unsupported | A reason, and a method that replicas lack |
| The model of a replica in `wal::replay` | A partial row with no base is an empty row, where it panicked. It still fails once it shows | None. A copy in ranges has such rows |

## As strict, or stricter

| Test | Why |
|---|---|
| `a_copy_meets_a_new_label_before_the_stream_does` | The wait sets up the order that its name states. The assertions are the same |
| `delays.rs`, three tests | Each was marked to fail only sometimes, and so could not fail for a delay. Two have firm tests that go by order: a locked view of the zones, and the store's `balances`. The wait across a reconnection has a unit test of its cause, and no figure |
| `last_copies` (three), `the_ledger_has_a_copy_begin_again…` | An open `INSERT` no longer holds up a copy, so a lock does. Those that commit still write the row. `open_writers` has the row that comes first |
| `pass_the_cap` | It is new. Its second wait is for the very thing that is claimed, and a slot that stayed behind would fail it |
| `waits::no_commit_is_released_on_our_word…` | It holds the same query, by its prepared name |
| `a_landmark_is_left_before_the_slot_lets_go…` | It waits for the slot itself, and the timer can no longer pass it |
| Markers taken off in `budgets`, `repeated_keys`, `untold_changes`, `lasting_exclusions`, `login_triggers` (3), `everyday_forms` (2) and `guards` | The same assertions, or more. The guard's marker is on the case that is left |
| `upheaval` | `CLUSTER` after a rollback is back, as 506 asked |
| `roles::variables` | The source's answer, where any error passed |
| `formats::behind_postgres`, `wal::new_files` | One more wait each, before the same assertions |
| The store's model of indexes | Any condition on entries, where it had only conjunctions, and sieves |
| Unit tests of followers, writers, the scheduler, the tree of pieces and patches | They follow new types |
| `budgets`, the count of a decoder's writes | The same bound, without a spare segment's zeros |
| `what_the_source_pays` | A shorter text matches more lines, and the bound is on how many |
| `dumps`: repeated `REINDEX`; other words | The manual says to repeat it. The dump must still fail and name the table |
| `short_lived`, behind a lone standby | The rule that 506 lists for waits with no primary in the URL |

## Races in the new tests

Each new end-to-end test was read. Twenty-eight tests, chiefly the most doubtful of these, ran four times each, most behind both front ends: 184 runs, of which one failed.

| Test | Race | Mend |
|---|---|---|
| `a_mirror_with_patches_is_the_sources_catalog` | It failed: the first reading took 10.3 s, and a query waits for ten | It asks again after `55006`. The first answer must still be right |
| `a_replica_stays_a_donor…` | By reading: if its only replica loses its link for a moment, 100 kB of log is gone, and the source is copied | The quiet lane, beside the older test of the same |

A wrong guess: the tests of `open_writers` pause the decoder, and a long pause might have ended its session. After one of 5 s the session went on, and the table answered beside its job.

## Formats

Every new field is last and has a default. A lineage and a catalog patch keep the bytes that older patches apply to. Segments, frames and index runs have the same layout.
An inverted index has other tokens, and another id, so an older release's runs are never read.

With `OLD_FRESHET` set to `794afb5a`, the five tests of `formats::upgrade` pass. Another upgrade, once behind each front end, had 20,000 rows, an open job that updated indexed values,
three GIN indexes that `794afb5a` had built, an `INCLUDE` and a clustered table. Thirteen queries gave the source's answers at once, after the job's commit, and after the builds.
Nothing was copied, `verify` agreed, and none of the 18 old index files was left. No test in the suite has an old GIN index.
