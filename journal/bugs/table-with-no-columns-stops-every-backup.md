# A table with no columns stopped every backup

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** The backup exited 1, and saved nothing.
- **Cause:** `COPY` ran `SELECT *`, and a `*` that stood for no column was taken for one with no FROM.
- **Fix:** Such a `*` is valid. The backup counts that table's rows, so that it works against earlier releases too.
- **Test:** `a_table_with_no_columns_keeps_its_rows` in `backup.rs`.
- **Cost:** None.
