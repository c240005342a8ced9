# `CREATE TABLE IF NOT EXISTS` could wait for a job on a table that had only just been made

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** By reading. The table's commit had its place in the log but was not durable, and a job had begun on it. A second
  `CREATE` then queued behind the job, and the table's other writers behind that.
- **Cause:** It looked for the table in a snapshot, which has only durable commits. Writers find it in a catalog that runs ahead.
- **Fix:** It looks in the writers' catalog, and its answer rests on that commit. If it is waiting for the name when a table gets
  it, it stops waiting.
- **Test:** `a_name_is_not_new_once_its_table_is_committed_though_that_is_not_yet_durable` in `crates/primary/tests/primary/table_locks.rs`.
  It calls the new method, and also asserts that the old lookup misses the table.
- **Cost:** none known.
