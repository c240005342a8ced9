# A replica that was behind went on showing lost commits, and more of them, after the decoder had found the loss

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** [A check of the promises](../218-the-promises-at-the-end.md) had left 1.1 s and 0.29 s unexplained, in which replicas showed lost commits after a decoder had connected.
  A replica with a backlog on a thin link then did so for 36 s, with either front end, and its 61 lost rows grew to 600. It lasted as long as the backlog did.
- **Cause:** There were two. A session that could send its first frame at once withdrew nothing (`session/mod.rs`), so only that frame told replicas. It comes behind their backlog, and by way of any standby decoder or relay.
  And a replica heeded a withdrawal only of a term that it had come to (`replica/src/source_history.rs`).
- **Fix:** Every loss withdraws the stream. The catalog keeps its place, so either decoder reports it after any restart, and a standby passes on what its partner reports (`node/withdrawals.rs`).
  A replica that is a session behind stops answering once for each withdrawal, until it has caught up. One that has applied the disowning frame takes connections again, and refuses each table as before.
- **Test:** `a_replica_that_is_behind_stops_showing_lost_commits_before_it_has_fetched_the_rest` in `tools/e2e/tests/e2e/postgres_source/late_withdrawals.rs`, and the two after it.
  `a_relay_that_is_behind_passes_a_withdrawal_on` and the next go through a relay and a standby decoder that lag. `commits_that_the_standby_never_got_leave_the_replicas_too` in `failover.rs` now asks again after `57P03`, and expects the same answers.
- **Cost:** After a loss, a replica may answer `57P03` until that frame has come. A standby decoder has one more connection to its partner. In format 7 the catalog has a new field, and its sample was recorded again.
