# A JSON array was expanded before its guard

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** `WHERE tag = 'sql' AND jsonb_typeof(…) = 'array'` was `22023`.
- **Cause:** Every function of JSON was taken to be able to fail, so the guard stayed behind the condition before it.
- **Fix:** The `_typeof` functions cannot fail. A guard that can, such as a cast, still stays behind an earlier condition on the elements.
- **Test:** `a_guard_may_come_after_a_condition_on_the_elements` in `tools/e2e/tests/e2e/postgres_source/forms/guards.rs`.
- **Cost:** None that was measured.
