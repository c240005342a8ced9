# A short answer had no second plan if a join's condition was more than equalities

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT 1 UNION ALL SELECT sum(part) FROM parts JOIN wanted ON … AND wanted.id <> parts.id` was `22012` for a row that the join drops. Without the `<>` it was answered.
- **Cause:** A volatile query held back no rows for [its second plan](column-of-a-view-fails-for-a-row-that-is-dropped.md). But the engine itself marks such a
  condition as volatile, to watch for a cancel.
- **Fix:** Volatile queries hold back rows too. The exception was for sleeps, and a report cannot sleep.
- **Test:** `a_short_answer_can_begin_again_whatever_the_conditions_of_its_joins` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which failed without the fix.
- **Cost:** The first rows of those joins wait, as those of others do.
