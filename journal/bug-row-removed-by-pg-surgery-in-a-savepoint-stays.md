# A row stays that `pg_surgery` removes in a savepoint of the job that loaded it

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** A job truncated and loaded a table, and ran `heap_force_kill` in a new savepoint. The replica kept the
  row.
- **Cause:** The image names no transaction, and a file that no committed table has.
- **What a fix needs:** Such an image must spoil the file in whichever open transaction has created it. This has not been
  tried.
- **Test:** `wal::loads::a_row_that_pg_surgery_removes_in_a_savepoint_of_its_load_is_gone`. It is an expected failure.
- **Cost:** The row shows until `source recopy`.
