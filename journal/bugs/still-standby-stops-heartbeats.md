# Behind a standby whose WAL stood still, a hiccup of the decoder stopped its heartbeats

**Fixed.** A new test met it in two runs of five, on a starved machine.

- **Kind:** Crashes and hangs
- **How it showed:** The standby's replay was paused. A replica that restarted answered `57P03` until the WAL moved again. No answer was wrong.
- **Cause:** A poller that has been away for 100 ms reports a change, which the stream takes in only once it goes *past* the reading before. On a primary
  the poller then pushes the WAL on. On a standby it cannot, and no probe counts while a change is queued.
- **Fix:** The stream also takes in every change whose end it has reached.
- **Test:** `tools/e2e/tests/e2e/postgres_source/standby_source.rs` pauses the decoder while replay is paused.
