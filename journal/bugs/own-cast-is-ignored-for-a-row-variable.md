# A row variable ignored its type's own cast

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `(3,4)` for `3 by 4`.
- **Cause:** A row that was taken out of its variable became a `record`.
- **Fix:** The row keeps its type, so the cast is found.
- **Test:** `no_cast_of_the_sources_own_is_ignored`.
- **Cost:** With such a cast the call is `0A000`.
