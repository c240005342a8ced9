# With `pgoutput`, a table may not answer while overlapping jobs roll back savepoints beside its repeated migrations

**Open.** It came with [the rule for rolled-back savepoints](rolled-back-savepoint-loses-a-jobs-later-rows.md).

- **Kind:** Crashes and hangs
- **Workaround:** Pause that table's migrations until the open jobs have ended, or use `--read wal`.
- **Found by:** a model-run test of that fix.
- **How it showed:** Two workers ran jobs of 8 s, 4 s apart. Each wrote one row of the table, and rolled back a savepoint. Every 3 s a label of the table's enum was renamed, or it got a new partition. None of 98 queries of the table was answered, while `d86555c7` answered all. No row is lost.
- **Cause:** Each job's commit has the table copied, since it was migrated while that job was open. The copy waits for the next job, whose commit has it copied again.
- **What a fix needs:** A doubt must end without a quiet source. Once a table has been doubted twice in a row, the decoder could ask for whole transactions for a while, since those never meet `ReorderBufferResetTXN`. That has not been tried.
- **Test:** `stale_senders::a_table_answers_beside_overlapping_jobs_that_write_it_and_its_repeated_migrations` is expected to fail. `endless_migrations_beside_overlapping_jobs_starve_no_table_and_replace_few_senders` passes, since its jobs write no table that is migrated in these ways.
