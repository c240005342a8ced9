# Rows were lost if an index was switched off and on by hand while the decoder polled or was down

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** Between two readings of the catalog, `indisready` was cleared, 100 keys were repeated and mended, and
  the flag was set again. The replica had 1,900 rows of 2,000.
- **Cause:** Both readings had the key. That its catalog row had been written put only updates in doubt.
- **Fix:** On default settings, PostgreSQL writes the row of an index that stays valid only to change `indisprimary`, `indisreplident`,
  `indisclustered` or `indcheckxmin`. A schema now has those flags and the row's writer. Another writer with the same flags
  means a change that was undone, so the table is copied. Unless the index has been rebuilt since, it is also no key any
  more. What leaves no such trace is `index-switched-off-and-replaced-unseen-loses-rows`.
- **Test:** `wal::unenforced_keys::an_index_is_switched_off_and_on_between_two_readings` and
  `an_index_that_was_off_unseen_is_no_key_until_it_is_rebuilt`. `ordinary_upkeep_of_a_key_costs_no_copy` guards the other
  side.
- **Cost:** `REPLICA IDENTITY USING INDEX` or `CLUSTER ON` costs a copy if it is changed and changed back between two
  readings, or within one transaction.
