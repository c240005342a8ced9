# Status

`abb8536d` has passed a whole run: 3,471 tests and the lints. [523](523-after-the-fourth-fixes.md) has the fixes between `794afb5a` and the speed work, with what they left and cost.
**Of the third target, no line is met in full.**

| Goal | Target | `794afb5a` | Now | Entry |
|---|--:|--:|--:|---|
| Fresh after a fault, s | 2.5 | 3 to 8, then refusals | STORM | [623](623-faults-at-peak.md) |
| Draining, times a standby | 5, and 3 on each | 0.94 to 1.06 | 2.2 to 2.3; `jsonb` 0.9 | [622](622-the-first-speed-work-measured.md) |
| Your own write, ms | 3 | 103 | 4.8 to 6.3 | 622 |
| Steady awkward reads, times a standby's time | 1.3 | 7.1 to 8.9 | 3.4 | 622 |
| Reads during events; the worst kind | 2; 10 | 7; 1,325 | 5.1; 661 | 622 |
| Short queries, times a standby's rate | 1.5 | 1.31 to 1.46 | **1.25 to 1.33** | 622 |
| The whole night's worst lag, s; one run, before the speed work | 1 | | 1.47; 0.32 on eleven of twelve | [525](525-where-the-time-goes.md) |
| `make test` when warm, minutes | 12 | 35 | 13.5, and 3.5 to build what changed | |

`docs/performance.md` does not have these figures yet. The night has not been run since the speed work, nor has the main job behind PostgreSQL, or `make demo`.

## What is there, and what is left

| Goal | There | Left |
|---|---|---|
| Bugs (530) | Both bugs of `CLUSTER`, the eight that our fixes caused, `verify` through the planner, the false warning of lost commits | A repeated key is only bounded. `lapses.rs` stays. Most harm to the source. The three other bugs that 523 names |
| Tests and layout | One queue; `sql` as four crates, with a largest cycle of 13 | Twelve minutes, three clean runs in a row, pause points, the time from an edit to a result |
| Faults (520, 540, 541, 551, 552) | A checkpoint of the catalog, a mirror that resumes, copies beside open writers, a slot that outruns a transaction | The hot standby, deleting the fallback to polling, the catalog within the budgets, `REPACK`, the hour-long runs |
| Throughput (560, 561, 570) | Workers on slices of the WAL, packers, scalars with no `Value`, waits by an immediate probe | `jsonb` and arrays, stagers by cores, long values, the bound on rows in RocksDB. The changed parsers were not fuzzed |
| Reads (571, 580, 581, 590 to 592) | Long reads give way, plans outlast DDL, indexes of text, trigrams, ranges and BRIN, intersections, `INCLUDE` | Wide rows, a swapped table, busy sequences, loops by index in reports, sorted fetches. Background work does not give way to the applier |
| Statements (600 to 602) | Their record, `source check --queries`, the whole text parser, monitors, an operator's certificate, `pg_dump -j` | Forwarding is a design. No unseen application was tried. The record's cost is not isolated |
| Managed services (553) | Fewer refusals with `pgoutput`; warnings of a cap | All else. A start while the source is away was built and taken back, since it broke promise 6 |
| Scale (550) | Donors stay known, first replicas take the stream, a full disk fails `/health` | All else. A way out of a full disk was built and taken back, since reads stopped meanwhile |
| A whole server | | Not begun |

Two branches are unfinished. `pages` gives the row executor windows, variances, percentiles, grouping sets and set operations, and orders joins by their values. It passed about 380 end-to-end tests, and
has had no unit tests, no tests of memory and none with `pgoutput`. `apply` [seals a backlog](572-a-backlog-is-sealed.md), which saves processor time and was slower by the clock.

## Bugs

**82 are open with [an expected failure](bugs/README.md),** from 100 at `794afb5a`.

**The worst.** [A repeated key is folded until the next count](bugs/repeated-key-is-folded-until-the-next-count.md). These have no expected failure, which they should:

- With `pgoutput`, a table with no key keeps rows that `CLUSTER` lost, if the same transaction drops that index (616).
- At 50,000 tables the first copy did not end, in a quick build on a crowded machine. Two mitigations have no test (541).
- A capped slot can still be lost, if `source recopy` names a table that an open job has written (616).
- Text search does not notice edits of the source's stop words or accents. An aggregate within the `FILTER` of a window is answered, where PostgreSQL rejects it. 620 lists six small differences.

Those who wrote none of the work found six faults in it, which are mended: a wrong count by an index with `INCLUDE`, an index on a float's text that missed rows, a count in `pg_stat_statements` that told of hidden rows,
a row that stayed after `CLUSTER`, cursors that did not wait for a partition, and a landmark that could come late. The last was found by reading, and no test forces it.

## Tests

| Whole run | Machine | Minutes | Result |
|---|---|--:|---|
| `6b3d3177` | Beside builds | 19.5 | Passed |
| `cc1c2f72` | Load 130 to 230 | 33 | Two tests failed: one by a race, and one that a change had outdated. Its second front end was ended by hand |
| `54e2e7fa` | Load 120 to 140 | 23 | Ten runs failed, of three causes, none by chance: an outdated fixture, a stale index, a grant that `source check` did not ask for |
| `abb8536d` | Idle | 17 | Passed |

Of the last eight whole runs, four had a failure by chance, so there are probably more such tests. Under a load of 200, `formats::upgrade::behind_pgoutput` and `a_node_with_a_foreign_certificate…` each failed once. Neither is traced.

**Tests that were changed after they failed.** [613](613-changed-tests-reviewed-again.md) is an independent, model-run review of the older ones among them.

- As strict: the new label's test, whose race is now traced; the landmark's; the held probe; four that hold a copy by a lock; two with one more wait; the fixture of seven unit tests.
- **Laxer:** `a_fresh_copy_that_ends_amid_migrations…` no longer shows freshness during endless DDL. `one_replica_may_skip…` no longer checks the reason. The replay's model bears a partial row until it shows. Those that 523 lists are as they were, but for `CLUSTER`.
- New tests that their authors narrowed, and that nobody else has checked: the mirror's asks again after `55006`; that of probes no longer expects `pg_ls_waldir()` to be denied; those of text search,
  inverted indexes, floats and login triggers leave out forms that replicas refuse; `kept_plans` opens a new session for each step; that of hidden counts waits for its view.

## Promises

A model-run check recorded clients on `abb8536d`: eleven runs of five minutes, with 323,927 commits and 709 faults, behind PostgreSQL 15 and 18 and the built-in primary. It found no wrong answer, lost commit or panic.
The runs judge about 37 of 129 promises, several in part.

**Whether the source is harmed is undecided.** Four `CLUSTER`s or `VACUUM FULL`s failed there with "missing chunk", in 129,000 commits, which is the symptom of [an open bug](bugs/copy-can-fail-a-vacuum-full.md).
With `794afb5a` none did in 102,000, under less load, and with no Freshet one in 82,000. One more flag was the judge's: PostgreSQL too shows a `GRANT` that is newer than the snapshot.

The five tests of `formats::upgrade` pass from `794afb5a`. `make upgrade` was not run from the two older releases, and format 10 has no samples.
