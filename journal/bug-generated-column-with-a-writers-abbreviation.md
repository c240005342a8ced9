# A stored column with `AT TIME ZONE` is computed without its writer's `timezone_abbreviations`

**Open.**

- **How it showed:** A writer had `timezone_abbreviations = 'Australia'`. The source stored `at AT TIME ZONE 'EST'` ten hours east of UTC, and the replica gave five west.
- **Cause:** [As with other settings](bug-generated-column-depends-on-writers-settings.md), before PostgreSQL 18 and with `pgoutput`. Of the abbreviations that
  replicas know, PostgreSQL's own sets differ in `CST`, `EST` and `SAST`. `IST` was refused already.
- **Mended so far:** An expression that spells one of the three is refused with `0A000` (`source/expression.sql`).
- **What a fix needs:** The zone may come from another column. To refuse all those would refuse an everyday form, so the replica must refuse by the row's value.
- **Test:** `so_is_one_that_names_a_zone_by_an_abbreviation` in `crates/freshet/tests/e2e/postgres_source/source_definitions.rs`. Its last column is marked as expected to fail.
- **Cost:** such a column is refused even if every writer has the default set.
