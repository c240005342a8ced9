# A row stayed that `pg_surgery` had removed in the transaction that rewrote its table

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** One transaction ran `CLUSTER` or `SET TABLESPACE`, and then `heap_force_kill`. The replica kept the
  row.
- **Cause:** The image was taken for one of the rewrite's own.
- **Fix:** A rewrite logs all its pages before the catalog gives the file to the table. So an image of rows in a file that the
  open transaction already sees as a table's own has that table copied.
- **Test:** `wal::loads::a_row_that_pg_surgery_removes_in_the_transaction_of_a_rewrite_is_gone`.
- **Cost:** One copy of each table that the transaction has altered. A rewrite or the build of an index asks the catalog whose
  its file is, once after each change of the catalog.
