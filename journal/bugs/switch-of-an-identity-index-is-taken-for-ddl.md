# Rows are lost if the index of `REPLICA IDENTITY USING INDEX` is switched off by hand between two readings

**Open.**

- **Kind:** Lost data
- **Workaround:** Drop the index for the load and create it again, and do not edit `pg_index`.
- **Found by:** an independent model-run test of the fixes of indexes that were switched off.
- **How it showed:** One `UPDATE pg_index` switched off both of a table's unique indexes for a load, or a `GRANT` followed the
  load. The table was copied, but the copy folded 110 rows into 100. It takes a decoder that polls the catalog.
- **Cause:** `may_be_by_new_identity` in `judge/lapses.rs` excuses the edit, since changing the identity and changing it back
  leaves the same trace.
- **What a fix needs:** Without the excuse, such plain DDL would have more sound tables
  [set aside](plain-ddl-sets-aside-a-table-whose-key-cannot-be-probed.md) or
  [left with no key](false-lapse-costs-a-copy-at-every-vacuum-full.md). Those must be mended first. It has not been tried.
- **Test:** `wal::unenforced_keys::an_index_that_is_the_identity_is_switched_off_between_two_readings`. It is an expected failure.
- **Cost:** The rows are missing until the source has no repeated key, and `source recopy` has run.
