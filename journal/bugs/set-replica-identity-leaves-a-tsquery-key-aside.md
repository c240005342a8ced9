# `--set-replica-identity` left a table aside whose key is a `tsquery`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** With `pgoutput` and that flag, queries of such a table failed with `55000`.
- **Cause:** The fix of `keys-that-print-alike-lose-rows` added an obstacle that `identity_statement` did not know, and the
  guard of the `ALTER TABLE` took the index for a key.
- **Fix:** The flag mends that obstacle too, and its guard then allows a table that has such an index.
- **Test:** `wal::loads::keys_that_print_alike_stay_apart`.
- **Cost:** None.
