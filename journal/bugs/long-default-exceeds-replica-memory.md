# After `ADD COLUMN` with a long default, one report takes a replica over its budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 100,000 narrow rows gained a column with a default of 100 kB. One count with a `LIKE` on it took a
  replica to 1.9 GB of 768 MB.
- **Cause:** A scan sizes its batches by the strings that the segment holds, which has none for the new column. The
  default is then copied for each row of a batch.
- **Fix:** The defaults of the wanted columns count in the size of a batch's rows. If a table's come to over 256 kB, reports
  take its rows for wide ones, and reserve memory before they read them.
- **Test:** `a_report_on_a_column_that_was_added_with_a_long_default_fits` in
  `tools/e2e/tests/e2e/statement_memory.rs`.
- **Peak:** 94 MiB with a default of 25 kB, 107 with 100 kB and 91 with 400 kB, of 768.
- **Cost:** Batches of such a column stay small even once every row has its own value. A table whose added defaults come to
  over 256 kB is read by row.
