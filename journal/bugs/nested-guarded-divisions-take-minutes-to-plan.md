# Planning a report with twenty nested guarded divisions takes minutes

**Open.**

- **Kind:** Crashes and hangs
- **Found by:** nesting sixty forms of expression, for [an earlier bug](planning-never-ends.md).
- **How it showed:** `CASE WHEN v > 0 THEN (…) / v END`, nested over twenty deep, is not answered for minutes. It can be cancelled, and holds up no other query.
- **Cause:** The time of planning doubles at each level. Which step doubles it has not been traced.
- **What a fix needs:** That step should be made linear, or counted as nested subqueries are. It has not been tried. `a_query_that_is_hard_to_plan_holds_up_nobody_and_ends_with_its_timeout`
  relies on this very query being slow, and would need another.
- **Test:** `nested_guarded_divisions_are_answered_or_refused` in `runaways.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
