# A replica that crashed soon after a loss raised the alarm for it a second time

**Fixed.** It came with [reporting a loss for as long as the stream lasts](lagging-replica-shows-lost-commits.md).

- **Kind:** Memory and delay
- **How it showed:** `make upheaval SCHEDULE=histories SEED=185911` failed after nine minutes: in a round with only a reconnect, a replica said that the source may have lost commits. No answer was wrong, and none was held up.
- **Cause:** It had been killed three seconds after a restore, and its store began again from before that. The decoder's report of the old loss came before it had applied its own log.
- **Fix:** A replica that has yet to answer raises no alarm for a loss that its log has gone past (`track_readiness` in `replica/src/supervisor.rs`). It waits for the later session as before.
- **Test:** `but_one_that_crashes_after_it_has_recovered_raises_no_second_alarm` in `tools/e2e/tests/e2e/postgres_source/late_withdrawals.rs`. Without the fix it failed six times of eight.
- **Cost:** none.
