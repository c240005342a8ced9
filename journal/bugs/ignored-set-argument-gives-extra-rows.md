# A function that ignores a set-returning argument gave three rows for one

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** `f(generate_series(1, 3))`, where the body is `SELECT 1`.
- **Cause:** The source inlines the body, and the set goes with the argument. A replica had unnested it already.
- **Fix:** Such a call is refused.
- **Test:** `a_set_that_a_body_ignores_gives_no_extra_rows`.
- **Cost:** None.
