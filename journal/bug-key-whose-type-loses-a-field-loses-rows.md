# Rows are lost if the composite type of their key loses the field that told them apart

**Open.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** After `ALTER TYPE … DROP ATTRIBUTE`, the source had 100 rows under ten keys, and the replica had ten.
- **Cause:** PostgreSQL does not check the index again, and the copy folds equal keys in silence.
- **What a fix needs:** A composite type with a dropped field must be no key, or a copy must notice a repeated key. This has
  not been tried.
- **Test:** `wal::unenforced_keys::the_type_of_a_key_loses_the_field_that_told_its_rows_apart`. It is an expected failure.
- **Cost:** The rows are missing until the table has another key.
