# A new column made a row too long for any backup to be loaded

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** The backup exited with 0. psql stopped at "row is too big", and loaded no table.
- **Cause:** `ADD COLUMN … DEFAULT` rewrites no row, so nothing checked that each still fits in 16 MiB. Such a row could not be updated either.
- **Fix:** The `ALTER TABLE` fails with `54000`. It reads the table only if the store's list of wide rows says that one may be near the limit.
  Having the script add the column after the row was weighed: a default such as `now()` would then give another value.
- **Test:** `no_new_column_makes_a_row_too_long_to_be_loaded` in `backup.rs`.
- **Cost:** DDL waits until its transaction's earlier batches are stored. A row that an earlier build has let grow still stops the load, until it is shortened.
