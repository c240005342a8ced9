# A literal that its arm of a `UNION` sorts by took the other arm's type

**Fixed.** No release had it.

- **Kind:** Wrong answers
- **How it showed:** Run by row, an arm such as `(SELECT '01' … ORDER BY 1)`, or one with `GROUP BY 1`, gave its literal the other arm's type. PostgreSQL has made
  it text by then, and refuses to match it with an integer. The random comparison with PostgreSQL found it, once small tables were read by row.
- **Cause:** The row executor's binder left every literal untyped until the arms were unified.
- **Fix:** It leaves such a query to the reports (`4fdebd2d`).
- **Test:** `a_literal_that_its_arm_of_a_union_sorts_or_groups_by_is_text` in `tools/e2e/tests/e2e/postgres_source/meaning/short_plans.rs`, which was written after the fix. The build before it answers both of its queries.
