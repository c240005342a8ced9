# `WAIT FOR LSN` passed just after a promotion, while the old primary still ran

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of waits](wait-passes-on-a-lost-history.md).
- **How it showed:** For up to 0.07 s after a promotion, a wait for an LSN of the new primary passed without its row.
- **Cause:** The old primary confirmed the wait, and promotions were polled for every 250 ms.
- **Fix:** A wait also has each other host of the URL asked, over the connection that polls it (`connection/promotions.rs`). A host that does not answer is left out until it does, so one that is promoted out of our reach is still [another running history](bare-lsn-of-another-running-history-passes.md).
- **Test:** `a_wait_does_not_pass_for_a_write_to_a_standby_that_has_just_been_promoted` in `postgres_source/standbys/waits.rs`.
- **Cost:** With several hosts, a wait takes a round trip to the furthest. Waits stall for three seconds when a host falls silent.
