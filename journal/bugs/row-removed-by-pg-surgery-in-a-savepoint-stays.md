# A row stayed that `pg_surgery` had removed in a savepoint of the job that loaded it

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** A job truncated and loaded a table, and ran `heap_force_kill` in a new savepoint. The replica kept the
  row.
- **Cause:** The image names no transaction, and a file that no committed table has. If the savepoint did have an id, its
  rollback made the decoder forget the image, though no rollback undoes one.
- **Fix:** An image of rows in a file that an open transaction has made and loaded voids all that is known of that
  transaction's files, whoever has logged it. Its commit then has those tables copied.
- **Test:** `wal::loads::a_row_that_pg_surgery_removes_in_a_savepoint_of_its_load_is_gone`.
- **Cost:** One copy of each table that the job has altered or reloaded.
