# Rows are lost if one transaction truncates or alters a table, and loads repeated keys with its index switched off by hand

**Open.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** A transaction truncated, cleared `indisready`, loaded 100 keys twice and set the flag again. The
  replica folded those rows.
- **Cause:** The table is copied, but its index still counts as a key. `lapsed_among` takes a row of `pg_class` by the same
  transaction for a sign of `REINDEX`, or of a change of the replica identity.
- **What a fix needs:** The follower of the catalog must remember that an open transaction had the index off. A decoder that
  polls cannot know. This has not been tried.
- **Test:** `wal::unenforced_keys::one_transaction_truncates_and_loads_with_its_index_switched_off`. It is an expected
  failure.
- **Cost:** The rows are missing until `source recopy`.
