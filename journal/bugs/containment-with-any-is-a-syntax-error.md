# `<<= ANY` and `@> ANY` were syntax errors

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** Valid statements were `42601`.
- **Cause:** The parser takes `ANY` only after comparisons and patterns.
- **Fix:** They are refused with `0A000`. Replicas still do not run them.
- **Test:** `any_operator_may_stand_before_any` in `tools/e2e/tests/e2e/postgres_source/forms/constants.rs`.
- **Cost:** None that was measured.
