# Status

The aim was a better replica than PostgreSQL's physical standby, behind a real application, with no flag. **0.2.0 meets it in part.** This page says what was built, what was measured and what is missing after the last of four stages.
[317](317-the-first-stage.md), [356](356-the-second-stage.md) and [358](358-the-third-stage.md) have the others. `1c593c10` is 0.1.0, and this stage began at `eb0381fa`.

## The target, line by line

| | Aim | Result | |
|--:|---|---|---|
| 1 | Worst lag of 1 s behind the application | About 0.1 s with the WAL | Met; not shown with `pgoutput` |
| 2 | 5,000 short reads a second, with a p99 of 20 ms | See [Timings](#timings) | Met; processor time is undecided |
| 3 | Reports ten times as fast | About 6 to 14 times | **Missed,** and not run with capped memory |
| 4 | 5,000 tables under migrations | No query failed | Met without faults |
| 5 | The source keeps 95% | Its jobs kept 93, 103 and 99% | **Missed** in the worst run |
| 6 | A first copy at 560 MB/s, and 280 with indexes | 468 and 154, at 3 to 5 GB | **Missed** |
| 7 | Fresh within 5 s of a fault | Within 3.9 s with few tables (358). Up to 56 s with 5,000 tables and long jobs | **Missed** |
| 8 | 48 replicas in three regions within 1 s | 11.8 and 10.9 s. The source paid what it pays for one | **Missed** |
| 9 | 98% of real applications' reads | 99.99, 99.4 and 94.7% before we looked (358) | Met for two of three |

## Open, with no expected failure or known-issues line

- **After a decoder's takeover beside 5,000 tables, migrations and long jobs, lag stayed at 20 s or more** until the load ended ([395](395-many-replicas.md)). The catalog stayed polled, and 128 tables were copied again. That run has no verdict on its answers.
- After two losses, a replica can keep a second copy that is older than the first, though newer by name (seed 224006). The first is still there.
- The replica that once ended with no word is still unexplained. Three silent ways to end now say why.
- Beside a `VACUUM FULL`, each range of a copy writes "division by zero" to the source's log. No statement of the application fails.
- Some valid statements fail as if they were mistaken, and a few that PostgreSQL rejects are answered ([357](357-regression-scripts-with-their-tables.md)).
- Untried: `jsonb` that is short when stored and huge when printed might take the decoder's new threads past `--memory` ([385](385-beside-the-translator.md)).

## By step

1. **Wrong answers and leaks.** Mended, each with a test that failed first: [tables that did not exist at a fresh copy's end](bug-fresh-copy-is-ready-before-it-shows.md),
   [two](bug-function-takes-another-column-for-an-excluded-one.md) [leaks](bug-role-altered-and-restored-between-readings.md) under row security, [a function's collation](bug-standard-body-takes-its-arguments-collation.md),
   settings in files that the decoder cannot read, altered text search, domains' constraints and new sequences. A subquery now fails for a dropped row in fewer cases ([420](420-a-third-plan.md)), but that known issue stays.
2. **Groundwork.** It is called 0.2.0, and format 8 has samples. The manual's commands were run, but for a few ([410](410-running-the-manual.md)), and all of 0.1.0's flags remain.
   **Missing:** the trait for front ends, a crate for scalars, a test for long cycles, and a new try of `cargo install --git`. The manual has about 25,000 words, not 20,000.
3. **Short queries.** With the default memory: 1.26, 1.36 and 1.28 of a standby's rate. **The worst kind has 0.28 to 0.40** (0.4), and **TPC-H is slower than in 0.1.0,** at 1.7 times DuckDB's time for 1.3 on another host.
   460,000 random queries found one bug. The regression scripts of 18 found no wrong row. **Missing:** the old binders remain; TPC-DS and the other versions' scripts were not run.
4. **The store.** Two ranges can no longer share a position. What 358 lists is still missed or missing.
5. **The WAL.** Rows are converted and compressed on further threads (385). The geometric mean of 2.5 times a standby's replay is **missed.** Real schemas were not tried.
6. **The catalog.** Unchanged, but that the query which each commit waits for is prepared. What 356 lists is still missing.
7. **Copies.** A fresh copy over a link of 200 ms takes 32 s, for 63, and 42 in 0.1.0 ([370](370-a-fresh-copy-over-a-long-link.md)). Ranges had made `VACUUM FULL` fail more often; now only an interrupted copy or a new slot can ([371](371-what-ranges-left-open.md)). What 358 lists is still missing.
8. **Roles, functions and tools.** Only the fixes above.
9. **Reports.** Unchanged.
10. **Feeding others.** Not begun.
11. **The whole target.** 100 replicas ran as processes, at 184 threads and 69 MB each, and 48 on separate machines (395). Only two of those three runs took place.
    The built-in primary's lost commits are its second sync, and nothing was won back ([390](390-a-lone-voters-second-sync.md)). `make demo` compares Freshet with a standby.
    **Missing:** the manual's figures come from several commits and not from one, and the README has a table and no chart.

## Tests that were changed

| Test | Why, and how |
|---|---|
| The store's `check_settled`, and the floor of the differential test under rights | As strict again as before the third stage. The generator now fills every table, and rarely tries one with no policy |
| `ranged_copies` | An update before a rename is covered again. It may cost a copy, for one named reason |
| `the_ends_of_ranges…` (new) | **Changed after it failed:** its setup hung with the WAL, and now lets the copy go on until a range is open |
| `formats::behind_postgres` | **Changed after it failed** on the new samples: it now applies the catalog's patches. The assertions are the same |
| `a_setting_of_the_servers_own…` | It expects a refusal, where it expected NULL |
| `a_key_of_a_subquery…` | It must now pass, and a case with `LATERAL` is the expected failure |

`long_values_that_are_computed_within…` is still expected to fail only sometimes.
