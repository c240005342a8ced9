# A replica that starts never answers while its decoder lags steadily

**Open.** It is in `1c593c10` too, with both front ends. An outside check met it on a starved machine.

- **How it shows:** The stream reaches the decoder a steady 3 s late. A replica that restarts has every earlier commit 3 s later, but answers `57P03` until the lag has ended. No answer is wrong.
- **Cause:** The decoder answers `Request::Position` only if it catches up with the moment of that request within `STALE_AFTER` (`postgres/src/node/serving.rs`). The replica's next
  request has a new moment, so the goal keeps moving. By the same code a generous `max_staleness` should be refused at such a lag; that was not tried.
- **A design:** Send the age of the replica's start with the request, or keep the request open with heartbeats. The answer also serves as a vouch for the source's history, and `current_at`
  outlasts its session, so a probe from before a restore must not count. That is why it was not mended in passing.
- **Way around it:** Restart replicas while the lag is low.
- **Test:** `crates/freshet/tests/e2e/postgres_source/steady_lag.rs` is expected to fail. A writer that is starved for seconds lets the decoder catch up, so it is marked as a race.
