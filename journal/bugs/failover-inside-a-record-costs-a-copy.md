# With `--read wal`, a failover to a standby that had half of a record was taken for a loss of commits

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** [It had been suspected](../214-suspicions.md). Under `synchronized_standby_slots`, a standby that had part of a record was promoted. The decoder said that the source had lost commits,
  though it had lost none that was sent, and replicas refused every table until all were copied. [P17 and P23](../210-the-promises.md) forbid that. With `pgoutput` the same story cost no copy.
  Until the decoder had found that, `pg_last_wal_replay_lsn()` was past the new primary's first commit, which the replica lacked. That is a wrong answer under P11.
- **Cause:** The source position moved on to what the standby had flushed (`pass` in `translate/mod.rs`), which can be inside a record. The new timeline begins where that record did, so the WAL seemed too short.
- **Fix:** The translator remembers the ends of records at which its reader has paused, and passes only to the last of those that is flushed.
- **Test:** `a_failover_to_a_standby_that_has_half_of_a_record_costs_no_copy` in `tools/e2e/tests/e2e/postgres_source/failover.rs`, and
  `a_position_in_the_physical_wal_keeps_up_with_a_standby_and_is_never_inside_a_record` in `crates/translate/src/tests.rs`.
- **Cost:** With `--read wal` the position between commits can trail by one batch of the WAL more. Commits themselves do not wait for that.
