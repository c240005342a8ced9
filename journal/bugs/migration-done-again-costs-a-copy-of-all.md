# A migration that is rolled back to a savepoint and done again can cost a copy of all tables

**Open.**

- **Kind:** Memory and delay
- **How it showed:** In [run 7411](../213-promises-checked-a-third-time.md) PostgreSQL 15's sender failed three times with "unexpected duplicate for tablespace 0, relfilenode 19076", and all tables were copied.
  Two of [the long runs](../217-the-long-runs.md) failed with the same message.
- **Cause:** PostgreSQL's, and it needs no Freshet. A transaction changes the catalog and rolls that back, a vacuum frees those rows, and the same transaction's later rows take their places.
  By its symptoms, the sender still dates them by the first ones, and so sees them too early. Of 1,850 such transactions, `pgoutput` of 15.18 failed on 346 and sent something else than without the vacuum for 355.
  That was a wrong column or label, with no error. Of 1,863 on 18.7, none differed.
- **What replicas show:** Of 380 such transactions behind 15.18, none left a replica with a wrong row. 84 cost a copy of their table, and 35 one of all.
- **What a fix needs:** A fix in PostgreSQL, as 18.7 seems to have. The sender fails at that transaction whether it streams or not, and a slot that is moved past it skips a commit whose tables are unknown. `--read wal` has no such sender.
- **Test:** `a_migration_that_is_rolled_back_vacuumed_and_done_again_costs_no_copy_of_all` in `tools/e2e/tests/e2e/postgres_source/rollbacks.rs` is expected to fail where the server has that bug.
- **Cost:** none, since nothing has changed.
