# A replica that started never answered while its decoder lagged steadily

**Fixed.** It is in `1c593c10`, with both front ends. An outside check met it on a starved machine.

- **Kind:** Crashes and hangs
- **How it showed:** The stream reaches the decoder a steady 3 s late. A replica that restarts has every earlier commit 3 s later, but answered `57P03` until the lag had ended.
  A `max_staleness` of any size was refused too. No answer was wrong.
- **Cause:** The decoder answered `Request::Position` only if it caught up with the moment of that request within `STALE_AFTER`. The replica's next
  request had a new moment, so the goal kept moving.
- **Fix:** While a session with a proved history runs, the decoder keeps the request open, and sends a ping every 1.5 s. Relays pass the pings on. A replica that starts waits through them.
  So does the question for `max_staleness`, where each ping also proves that much lag, so that a smaller bound is refused as soon as before. Those who look for forks give up at the first.
- **Not chosen:** Sending the age of the replica's start with the request. The answer also serves as a vouch for the source's history, and a probe from before a restore could then have counted.
- **Test:** `tools/e2e/tests/e2e/postgres_source/steady_lag.rs`.
