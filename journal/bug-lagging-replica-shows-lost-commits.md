# A replica that was behind went on showing lost commits, and more of them, after the decoder had found the loss

**Open.**

- **How it showed:** [A check of the promises](218-the-promises-at-the-end.md) had left 1.1 s and 0.29 s unexplained, in which replicas showed lost commits after a decoder had connected.
  A replica with a backlog on a thin link then did so for 36 s, with either front end, and its 61 lost rows grew to 600. It lasts as long as the backlog does.
- **Cause:** There are two. A session that can send its first frame at once withdraws nothing (`session/mod.rs`), so only that frame tells replicas. It comes behind their backlog, and by way of any standby decoder or relay.
  And a replica heeds a withdrawal only of a term that it has come to (`replica/src/source_history.rs`).
- **What a fix needs:** To withdraw the stream at every loss, and to heed that from a later term.
- **Test:** `a_replica_that_is_behind_stops_showing_lost_commits_before_it_has_fetched_the_rest` in `crates/freshet/tests/e2e/postgres_source/late_withdrawals.rs`, and the one after it. Both are expected to fail.
- **Cost:** none, since nothing has changed.
