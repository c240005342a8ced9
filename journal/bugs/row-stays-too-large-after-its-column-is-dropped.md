# A row stayed too large after its long column was dropped

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of migrations.
- **How it showed:** A row had two values of 9 MB. After one of the columns was dropped, scans still failed with `53200`.
- **Cause:** `assemble` in the store fetched and weighed a dropped column's value.
- **Fix:** If a row is too large, its reader puts it together again with only the columns that its snapshot's definition has
  (`snapshot/dropped_columns.rs`). The versions stay as they are, since an older snapshot still has the column.
- **Test:** `wal::loads::a_row_is_no_longer_too_large_once_its_long_column_is_dropped` and the one after it.
- **Cost:** A scan of the catalog for each read of a row that is over 16 MB with its dropped values. Other rows pay nothing.
