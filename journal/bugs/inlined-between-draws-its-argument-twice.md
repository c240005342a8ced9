# An inlined `BETWEEN` drew its argument twice

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** About 150 of 1,000 rows passed `is_within(random(), 0.6, 0.4)`.
- **Cause:** Inlining counted how often the body names a parameter, but `BETWEEN` copies its operand.
- **Fix:** No call with a volatile argument is inlined. A body that has copied any operand is inlined only for cheap arguments.
- **Test:** `a_random_value_is_drawn_as_often_as_on_the_source`.
- **Cost:** Such calls stay calls.
