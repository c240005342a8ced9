# A short query was planned as a report if its table's count ended meanwhile

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** failures of `a_short_plan_that_is_too_long_or_fails_starts_again_as_a_report` in two whole runs.
- **How it showed:** Just after a table's copy, `EXPLAIN` gave a report's plan in 7 runs of 160. The answers were right.
- **Cause:** The first planner gives any statement that it cannot bind to the second. It met a table that was still being counted, and the second found the count done. A count is the only state of a table that changes within a snapshot. A first diagnosis, by reading, blamed the end of the copy and had the test wait for that, which did not help.
- **Fix:** The statement waits for the count, and starts again. The tests of plans have lost that wait.
- **Test:** `a_count_that_ends_while_a_short_query_is_planned_does_not_make_a_report_of_it` in `server/tests/sql/table_waits.rs`.
