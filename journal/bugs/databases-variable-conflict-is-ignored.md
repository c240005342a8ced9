# A database's `plpgsql.variable_conflict` was ignored

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A false `42702`.
- **Cause:** Only the function's own setting was read.
- **Fix:** A conflict under a session's setting is refused. Following it would let any reader change what a definer's body means,
  since on the source only a superuser may set it.
- **Test:** `what_a_replica_lacks_is_not_blamed_on_the_function`.
- **Cost:** Such a function is `0A000` until it has the setting itself.
