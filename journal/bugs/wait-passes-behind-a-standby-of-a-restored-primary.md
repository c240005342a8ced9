# `WAIT FOR LSN` and `max_staleness` passed behind a standby whose primary had been restored

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of waits](wait-passes-on-a-lost-history.md).
- **How it showed:** The primary was restored and written to, while the followed standby ran on. Both passed without that write.
- **Cause:** Only the standby confirmed a wait. And it seemed to have replayed all that the primary had, since that was now less.
- **Fix:** A primary that is behind its standby proves nothing. Once the URL's primary has answered, a wait needs a later answer, over a connection during which the standby has caught up with it. With no primary in the URL only the standby can be asked, so a wait is then as good as one on that standby.
- **Test:** `neither_a_wait_nor_a_bound_passes_behind_a_standby_whose_primary_was_restored` in `postgres_source/standbys/freshness.rs`.
- **Cost:** Behind a standby, a wait takes up to 100 ms more, and times out while the primary is away.
