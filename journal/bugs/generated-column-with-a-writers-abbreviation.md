# A stored column with `AT TIME ZONE` is computed without its writer's `timezone_abbreviations`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A writer had `timezone_abbreviations = 'Australia'`. The source stored `at AT TIME ZONE 'EST'` ten hours east of UTC, and the replica gave five west.
- **Cause:** [As with other settings](generated-column-depends-on-writers-settings.md), before PostgreSQL 18 and with `pgoutput`. Of the abbreviations that
  replicas know, PostgreSQL's own sets differ in `CST`, `EST` and `SAST`. `IST` was refused already.
- **Fix:** An expression that spells one of the three is refused with `0A000` (`source/expression.sql`). Where the zone comes from another column, a replica
  refuses the rows that have one of them, and computes the others (`bind/generated.rs`).
- **Test:** `so_is_one_that_names_a_zone_by_an_abbreviation` and `a_zone_from_another_column_is_refused_only_in_rows_where_it_is_such_an_abbreviation` in
  `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`.
- **Cost:** Such a column or row is refused even if every writer has the default set. A set of the source's own making is not known to replicas.
