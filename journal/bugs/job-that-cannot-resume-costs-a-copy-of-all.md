# A job that the slot had outrun, and that could not resume, cost a copy of all tables

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** After a restart of the source, or any loss of a bookmark, the job's commit had every table copied afresh.
- **Cause:** Nothing said which tables it had written in the WAL that was gone.
- **Fix:** The lineage [lists its files](../741-a-job-costs-only-its-own-tables.md) before the slot passes them. Only their tables, and those that it writes or alters, are copied.
- **Test:** `wal::outrunning::an_outrun_transaction_that_has_lost_its_bookmark_costs_a_copy_of_its_tables_only_if_it_commits`, and the three stories of `wal::replay` under a cap.
- **Cost:** The catalog grows by some nine bytes for each such job and table. Beyond 65,536 of those, and for a job that format 10 had outrun, all tables are still copied.
