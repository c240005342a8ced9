# With `--read wal`, another database's commit that waits for a standby holds up all of ours

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** While a `CREATE TABLE` in another database waited for its synchronous standby, an acknowledged
  commit of ours did not show in 30 s.
- **Cause:** A commit that had changed a catalog of any database had to be visible before the stream went on (`translate/wal/commit.rs`).
- **Fix:** Only a commit that ran in our database counts. No other can change our catalogs, and those that all share have no bearing on how a row is read.
- **Test:** `a_commit_of_another_database_that_waits_for_a_standby_holds_up_none_of_ours` in
  `tools/e2e/tests/e2e/postgres_source/wal/going_on.rs`.
- **Cost:** A change of roles that is made from another database is noticed at the next reading, which is due every 500 ms, and not at its commit.
