# Rows are lost if an index is switched off and on by hand while the decoder polls or is down

**Open.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** Between two readings of the catalog, `indisready` was cleared, 100 keys were repeated and mended, and
  the flag was set again. The replica had 1,900 rows of 2,000.
- **Cause:** Both readings have the key. That its catalog row was written puts only updates in doubt.
- **What a fix needs:** A copy whenever the same index has another writer. The schema must then name the index and not its
  constraint, or `REINDEX CONCURRENTLY` would cost one too. This has not been tried.
- **Test:** `wal::unenforced_keys::an_index_is_switched_off_and_on_between_two_readings`. It is an expected failure.
- **Cost:** The rows are missing until `source recopy`.
