# A load with its index switched off lost rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of migrations.
- **How it showed:** A superuser cleared `indisready`, loaded 100 repeated keys, deleted the older rows and reindexed. The
  replica lacked 100 rows.
- **Cause:** A valid unique index was taken for a key, though nothing enforced it.
- **Fix:** An index that is not ready is no key. `duplicates-removed-after-a-failed-reindex-lose-rows` and
  `index-switched-off-between-readings-loses-rows` carry that on to one that is ready again.
- **Test:** `wal::loads::an_index_that_is_switched_off_for_a_load_is_no_key`.
- **Cost:** The table is copied at each switch.
