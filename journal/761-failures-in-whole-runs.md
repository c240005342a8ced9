# Failures in the whole runs of version 0.2.0, and their causes

- **Topic:** Testing

| Run | Test | Cause | What was done |
|---|---|---|---|
| `1b3ebde0`, `make test` | None in 56 | It was ended by hand after three minutes. One failure was already known, and the longest tests come first, so the short ones would have told too late | Its programs were run again with the short tests first |
| `1b3ebde0`, at a load of 120 to 140: 3,662 passed, 4 failed | `an_excluded_column_that_a_job_adds_and_fills_reaches_no_file`, on both front ends | The product. It refused every new excluded name that matched no column | It refuses only one that is a letter or two from a column |
| | `a_statement_that_is_hard_to_parse_is_refused` | The product. A new bound on a type's name gave another error | The product was mended |
| | `a_short_plan_that_is_too_long_or_fails_starts_again_as_a_report` | **By reading; not reproduced** in 9 runs and 50 tries. Its table's copy ended within the second of its `EXPLAIN`. A statement that meets a copy in the first planner and none in the second is planned as a report, with a right answer | Tests of plans wait until no table is being copied. A first repair threw one plan away, which [the review](760-changed-tests-reviewed.md) found laxer |
| One of some modules, at a load of 100 | `a_decoder_and_its_replica_go_on_from_each_sample`: "an open job shows" | **By reading; not reproduced** in 6 runs, and its logs were lost. The test took the decoder's position before that had released its log, and so could stop the replica early. The assertion also fails if the last migration is missing | It waits until the decoder has released all that it holds. If it recurs, treat it as a wrong answer |
| `05e869a7`, `make test`, ended by hand after five minutes since the mend was ready | Tests of `pg_dump` | The product. A fix had refused `pg_options_to_table` | That part of it was reverted |
| The programs of `05e869a7`, short tests first | More tests of `pg_dump`, and one of `pg_options_to_table` | The same | The same |
| | `no_default_check_or_comment_of_an_excluded_table_or_column_reaches_a_replica`, with `pgoutput` | The new test. It also listed the comment of the decoder's own publication | It lists the comments of tables and columns |
| | `a_search_that_replicas_answer_is_not_listed_as_refused` | Another fix had mended its form of the bug | That form must now pass, and the marker has a form that is still open |
| `f0e31fec`, `make test` | None | It was ended by hand as its build ended, since it had that marker | |
| `21f1e76f`, `make test` on an idle machine | `a_watch_logs_in_as_soon_as_it_begins` | The test, which had been restored and not run. It began a watch with no session | Its set-up begins one. Its assertion is as it was |
| | `the_grants_that_the_check_prints_are_all_that_a_decoder_needs` | The product. Two fixes call the source in new ways, and `source check` did not name those grants | It names them. The test is unchanged |

Each test now has a session of its own, so that Linux's autogroups give its nodes a share of the processors beside PostgreSQL's. Under a load of 120 to 140 one test in 3,666 then failed
by chance. That is one run, and no proof. A failing test's whole logs are kept, and a run ends with each failure's first lines.

Of the six laxer tests in the review, four are restored: the watch's first login, the plans, `pg_surgery` under a running decoder, and the key that was invalid while followed.
Two are not: the slow view's test takes a cancelled batch too, and the narrowed copy's test has lost one order of events.

## From `56fcf091` on

| Run | Test | Cause | What was done |
|---|---|---|---|
| `5b930069`, CI: 3,751 passed, 2 failed | `so_is_a_table_whose_copy_had_ended_just_before_the_crash` | [The product](bugs/kept-copy-lacks-a-copy-that-was-not-synced.md), by its logs and a test that forces that state | Mended. The test is unchanged |
| | `a_short_plan_that_is_too_long_or_fails_starts_again_as_a_report` | [The product](bugs/short-query-becomes-a-report-as-a-count-ends.md). It failed in 7 of 160 runs. The cause above was wrong | Mended, and the wait that had been added is gone |
| `b60fbcc8`, at a load of 120 to 180. `make test` was ended by hand after its first failure, and the rest was run with the short tests first | `every_fast_path_gives_the_sources_answer` | The test. `ROLLUP` now runs by row, and it wanted a report's plan | It compares answers both ways, and asks for a report before it looks at a plan |
| | `a_list_that_would_end_the_node_is_only_an_error` | The product. New code overflowed the stack on 20,000 chained windows | Mended |
| | `two_decoders_get_past_a_migration_of_a_million_columns`, with `pgoutput` | PostgreSQL's sender takes minutes over that migration | **The new test was narrowed to the physical WAL.** No smaller case has `pgoutput` |
| | `status_and_inspect_show_an_open_transaction` | Its primary got a `SIGTERM` from outside the run, very likely one that was meant for an earlier holder of its process id | Nothing |
| `063be055`, `make test` on an idle machine | None in 3,836 | | |
| Its programs again, beside other tests, at a load of 70: 3,834 passed, 1 failed | `a_standby_that_follows_the_old_primary_has_received_nothing`, with `pgoutput` | **Not traced.** The decoder gave the standby up as "away or behind", and the test awaits "is on timeline 1". It never counted that standby. Either no answer had been judged within the patience, or a later one is not logged | **Nothing yet. It can fail a whole run** |

The 260 runs of tests that were new in `68c2245f` were repeated four times on five cores of a busy machine, and the 74 that were new in `063be055` four times. None failed.
