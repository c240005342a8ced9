# With `pgoutput`, a table did not answer while overlapping jobs rolled back savepoints beside its repeated migrations

**Fixed.** It came with [the rule for rolled-back savepoints](rolled-back-savepoint-loses-a-jobs-later-rows.md).

- **Kind:** Crashes and hangs
- **Found by:** a model-run test of that fix.
- **How it showed:** Two workers ran jobs of 8 s, 4 s apart. Each wrote one row of the table, and rolled back a savepoint. Every 3 s a label of the table's enum was renamed, or it got a new partition. None of 98 queries of the table was answered, while `d86555c7` answered all. No row is lost.
- **Cause:** Each job's commit has the table copied, since it was migrated while that job was open. The copy waits for the next job, whose commit has it copied again. Besides, each migration had the copy wait for the writers of that moment anew.
- **Fix:** A table that is doubted for a migration later than its last doubt, and has not been whole in between, has the decoder [ask for whole transactions](../821-whole-transactions-for-a-starving-table.md) until its migrations pause. A migration that keeps the rows no longer restarts the wait for writers.
- **Test:** The two tests `a_table_answers_beside_overlapping_jobs_…`, and `one_migration_beside_many_jobs_that_roll_back_savepoints_stops_no_streaming`, in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** Two reconnections, and between them no open transaction is streamed.
