# `CREATE TABLE IF NOT EXISTS` beside a job stopped all the table's writers

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** with a job open on a table, the statement did not return, and an insert of another key waited behind it until
  its timeout. On PostgreSQL both return at once.
- **Cause:** it queued for the name's exclusive lock before it looked whether the table existed, and new writers give way to DDL
  that waits. A plain `CREATE TABLE` or `CREATE VIEW` that was bound to fail did the same, and so did `CREATE SCHEMA`.
- **Fix:** all three first look among the newest commits, and lock the name only if it is free.
- **Test:** the story `tools/e2e/tests/stories/creating_what_exists.txt`. Without the fix, its first `CREATE` of a taken name
  was blocked.
  Also `create_table_if_not_exists_does_not_wait_for_a_job_on_that_table` in `tools/e2e/tests/e2e/waiting.rs`.
- **Cost:** none known.
- **Attack:** a second `CREATE` raced the table's creation and a job that was pipelined behind it, 60 times, and was never blocked.
  By reading it could be, if the job had begun before the creation was durable. [That is fixed too](create-waits-for-a-job-on-a-new-table.md).
