# A load with its index switched off lost rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of migrations.
- **How it showed:** A superuser cleared `indisready`, loaded 100 repeated keys, deleted the older rows and reindexed. The
  replica lacked 100 rows.
- **Cause:** A valid unique index was taken for a key, though nothing enforced it.
- **Fix:** An index that is not ready is no key. Two forms remain, both of which edit the catalog by hand: a decoder that
  polls misses a flag that is cleared and set again between two readings, and nothing tells of repeated keys that are left
  once it is set again.
- **Test:** `wal::loads::an_index_that_is_switched_off_for_a_load_is_no_key`.
- **Cost:** The table is copied at each switch.
