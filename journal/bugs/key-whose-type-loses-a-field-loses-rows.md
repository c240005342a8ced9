# Rows were lost if the composite type of their key lost the field that told them apart

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** After `ALTER TYPE … DROP ATTRIBUTE`, the source had 100 rows under ten keys, and the replica had ten.
- **Cause:** PostgreSQL does not check the index again, and the copy folded equal keys.
- **Fix:** A type that holds a composite with a dropped field is no key. The catalog does not say whether an index was built
  before or after the drop, so that lasts.
- **Test:** `wal::unenforced_keys::the_type_of_a_key_loses_the_field_that_told_its_rows_apart`.
- **Cost:** Such a table is copied once, also at the upgrade, and its rows are then known by their places. With `pgoutput`
  it is set aside until it has `REPLICA IDENTITY FULL` or another key.
