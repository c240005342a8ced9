# A shorter manual

- **Topic:** The job, and the idea

**The problem.** At `1c593c10` the README, the changelog and `docs/` had 53,000 words. The README compared builds that no
longer existed, behind a primary that no reader has, and 47% of it was known issues. Each mended bug had left a sentence in
a guide, so the guides listed defences and not tasks. One sentence was stale: a join to a few keys no longer scans.

| Option | Why, or why not |
|---|---|
| Trim the pages in place | They were cut by mechanism. What to do about a table that is set aside was spread over four of them. |
| Generate a page of settings | `etc/*.toml` already is generated and tested. A second list would add words and no fact. |
| **Rewrite by task, and keep the reference** | Chosen: about 20,000 words, a third of them the SQL reference. |

**Where things went.** The runs are in [244](244-earlier-benchmarks.md), with the sizing and failover figures, and the old
changelog in [245](245-changes-before-the-release.md). The proofs of a source's history, the shares of the reports' memory,
the rules for a voter that starts and the sender's failures were already in their modules' headers, which the manual now
links. The known issues have a page, and a test holds both it and the README's short list to the tests that are expected
to fail.

**What it costs.** The only figures from the released commit came from load generators outside the repository, so the
performance page gives commands for a load of the same shape, and none for its queries. Its headline is also less kind: with
the default `pgoutput`, flat-out jobs make a replica lag by a minute.

## What the source may do, and the test of each

This table was in the guide to PostgreSQL. The tests are in `tools/e2e/tests/e2e/postgres_source`.

| The source may | Test |
|---|---|
| never report a savepoint's rollback | `a_rollback_that_the_source_never_reports_leaves_no_row` |
| abort children, skip parents, and send messages that name the whole transaction | `a_savepoint_takes_its_own_rows_and_its_childrens_and_no_others` |
| report aborts late or for no reason, and send empty streams | [the translator's own](../crates/translate/src/tests.rs) |
| start every open transaction again after a reconnect, or never | `a_reconnect_voids_every_open_stream_whether_it_returns_or_not` |
| rewind the slot in a crash | `after_the_source_crashes_no_commit_comes_twice_and_no_job_stays_open` |
| describe a table only within a stream | `a_table_that_was_described_only_in_a_stream_…`, `a_nullable_column_flows_through_…` |
| leave TOASTed values out, change keys, truncate | [`keys.rs`](../tools/e2e/tests/e2e/postgres_source/keys.rs) |
| log an insert before a delete that commits first | `an_insert_outlives_a_delete_…`, `so_does_a_row_of_a_copy` |
| send a commit before it shows, and want replies meanwhile | `while_a_commit_is_in_doubt_…` |
| resume a slot past what we hold, without an error | `a_slot_that_is_gone_or_has_been_moved_on_brings_a_fresh_copy` |
| ignore a migration that commits while the slot is made | [`new_slot.rs`](../tools/e2e/tests/e2e/postgres_source/new_slot.rs) |
| have a subscriber whose slot has our name | [`ownership.rs`](../tools/e2e/tests/e2e/postgres_source/ownership.rs) |
| be restored from a backup, or replaced | [`restores.rs`](../tools/e2e/tests/e2e/postgres_source/restores.rs) |
| drop or swap a table without a word | `no_later_commit_shows_beside_the_rows_that_a_table_has_lost` |
| lose the copy's snapshot | `an_interrupted_copy_starts_over_and_writes_made_meanwhile_lie_above_it` |
| be migrated, even while the decoder is down | [`migrations.rs`](../tools/e2e/tests/e2e/postgres_source/migrations.rs), [`partitions.rs`](../tools/e2e/tests/e2e/postgres_source/partitions.rs) |
| change a key, a type or a name, and hide the trace before the next reading | [`between_readings.rs`](../tools/e2e/tests/e2e/postgres_source/between_readings.rs) |
| never send rows that were written before a table was published | [`table_copies.rs`](../tools/e2e/tests/e2e/postgres_source/table_copies.rs) |
| wait for a copy or the mirror that is itself waiting, or take the decoder for a standby | [`waits.rs`](../tools/e2e/tests/e2e/postgres_source/waits.rs) |
| have a user who lays traps for the decoder | [`users_code.rs`](../tools/e2e/tests/e2e/postgres_source/users_code.rs) |
| be too old, be an impostor, or have a publication of our name | [`refusals.rs`](../tools/e2e/tests/e2e/postgres_source/refusals.rs) |
| want a lock that a copy has, or run out of disk | [`harm.rs`](../tools/e2e/tests/e2e/postgres_source/harm.rs) |
| change how stored values print | [`verify.rs`](../tools/e2e/tests/e2e/postgres_source/verify.rs) |
| do several of these at once | [`random.rs`](../tools/e2e/tests/e2e/postgres_source/random.rs), and [`upheaval`](../tools/e2e/tests/e2e/postgres_source/upheaval), which `make upheaval` runs for longer |

## How the SQL was checked at the release

`tools/e2e/tests` runs the same SQL on PostgreSQL and on a primary: the scripts in `sql/`, the stories of several
sessions in `stories/`, and random stories from seeds. Where a script says `onlyif freshet`, the difference is on purpose.

Behind PostgreSQL, [`tools/differential`](../tools/differential/src/lib.rs) asks the source and a replica the same random queries, over some
fifty kinds of column, between writes: 12,000 in `make test`, and as many as you like with `make differential`. A third of them have the
forms that once were wrong, migrations between them, and tables of many batches. It also orders, compares and groups
a column of every type in the source and its extensions. [Journal 121](121-random-queries.md) has the figures.
Of [200 everyday reports](../tools/e2e/tests/reports), 196 give the source's answer and four are refused. All 99 queries of TPC-DS, run by hand at scale 0.1, give it too.
