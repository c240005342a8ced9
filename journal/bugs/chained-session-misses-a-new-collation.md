# A session that chained its transactions never learned of a new collation

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A session on a replica went on by `COMMIT AND CHAIN`. It got `0A000` for a new collation long after other sessions could use it.
- **Cause:** A session looks for the source's collations only when it is in no transaction.
- **Fix:** It looks between the two halves of a chain too.
- **Test:** `a_session_that_only_chains_its_transactions_learns_of_a_new_collation` in `tools/e2e/tests/e2e/postgres_source/locales/collations.rs`, which fails without the fix.
- **Cost:** none.
