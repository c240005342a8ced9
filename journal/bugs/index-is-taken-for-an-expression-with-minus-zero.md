# An index on an expression with 0 served one with -0

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of the store and its indexes.
- **How it showed:** `atan2('-0', x) < 0` counted no rows of ten.
- **Cause:** Constants were compared with `==`.
- **Fix:** Floats are compared by their bits, wherever two expressions are held to be the same.
- **Test:** `an_index_on_an_expression_with_zero_does_not_serve_minus_zero` in `tools/e2e/tests/e2e/postgres_source/forms/constants.rs`.
- **Cost:** None that was measured.
