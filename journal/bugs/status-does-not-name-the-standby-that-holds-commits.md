# `status` did not name the standby that held commits back

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the promises.
- **How it showed:** Behind a standby that was 3 s late, it advised comparing the machines' clocks.
- **Cause:** The wait for the URL's standbys told the status nothing.
- **Fix:** The decoder names a standby that has just been over half a second late.
- **Test:** `standbys::freshness::a_standby_that_is_always_a_second_behind_comes_to_be_awaited`.
- **Cost:** None.
