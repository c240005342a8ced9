# A series joined to a few rows was a report

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test that timed short reads beside a physical standby.
- **How it showed:** Filling gaps with `generate_series` and a left join took 139 times a standby's time.
- **Cause:** The row executor had no `generate_series`, and a report cannot seek an index for each value. Nor had it any join but a nested loop, which read its inner rows again for each outer one.
- **Fix:** It has [the set functions](../850-more-of-a-page-by-row.md), and [keeps the rows](../851-wide-rows-and-repeated-loops.md) of a loop that no outer value narrows.
- **Test:** `rows_that_no_key_joins_are_read_only_once` in `postgres_source/meaning/awkward_reads.rs`, and `statistics_windows_grouping_sets_and_set_functions_are_run_by_row` in `short_plans.rs`.
