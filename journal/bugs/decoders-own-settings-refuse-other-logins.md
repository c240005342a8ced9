# A search path of the decoder's user refused every other login's queries

**Fixed.**

- **Kind:** Security
- **How it showed:** After `ALTER ROLE … SET search_path` for the decoder's user, replicas answered `0A000`. 0.1.0 had given
  that user's path to every login.
- **Cause:** The decoder could not see the server's own value, and a hidden default refused all queries.
- **Fix:** [It learns the value](../232-defaults-that-the-decoders-user-hides.md), or else only what depends on it is refused.
- **Test:** `tools/e2e/tests/e2e/postgres_source/hidden_defaults.rs`.
