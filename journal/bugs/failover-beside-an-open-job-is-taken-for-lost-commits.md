# A failover beside an open job was taken for lost commits

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** The promoted standby had every commit and the slot, and lacked some of an open job's WAL. Replicas answered `57P03` until all tables had been copied, and kept a copy of their stores. A synchronous standby did not help.
- **Cause:** Any WAL that the stream had passed and the new primary lacked counted as a loss. The stream passed such WAL after giving up a standby, and with `pgoutput` by stopping inside a record.
- **Fix:** A loss is judged by the last commit and landmark that replicas show, and the stream steps back to there. Both front ends pass only records' ends. See [the ordinary failover](../450-the-ordinary-failover.md).
- **Test:** `a_failover_that_loses_only_an_open_job_stops_no_replica` in `postgres_source/standbys/deaths.rs`, and `a_position_keeps_up_with_a_standby_and_is_never_inside_a_record` in `translate/src/tests.rs`.
- **Cost:** `pg_last_wal_replay_lsn()` on a replica can go back at such a failover, as the source's WAL has.
