# A row stays that `pg_surgery` removes in the transaction that has rewritten its table

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** One transaction ran `CLUSTER` or `SET TABLESPACE`, and then `heap_force_kill`. The replica kept the
  row.
- **Cause:** The image is taken for one of the rewrite's own.
- **What a fix needs:** An image must spoil a file once the catalog has given that to its table. This has not been tried.
- **Test:** `wal::loads::a_row_that_pg_surgery_removes_in_the_transaction_of_a_rewrite_is_gone`. It is an expected failure.
- **Cost:** The row shows until `source recopy`.
