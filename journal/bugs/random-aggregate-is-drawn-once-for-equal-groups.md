# A random aggregate was drawn once for equal groups

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** An aggregate that picks a member at random picked the same one in 300 groups.
- **Cause:** PostgreSQL marks every aggregate `IMMUTABLE`, so its result was remembered.
- **Fix:** An aggregate may differ between calls if one of its steps may.
- **Test:** `a_random_value_is_drawn_as_often_as_on_the_source`.
- **Cost:** None.
