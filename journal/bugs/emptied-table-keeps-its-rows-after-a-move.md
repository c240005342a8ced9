# An emptied table kept its rows after a move

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of migrations.
- **How it showed:** One transaction ran `SET UNLOGGED`, `TRUNCATE`, `SET LOGGED`, a load that it rolled back, and `SET
  TABLESPACE`. The replica kept all 1,000 old rows.
- **Cause:** Moved pages were taken to come from the committed file if the transaction had loaded nothing.
- **Fix:** That guess is gone. The update of `pg_class` that ends the move names both files.
- **Test:** `wal::loads::a_move_continues_the_file_that_the_table_had_just_before`.
- **Cost:** None.
