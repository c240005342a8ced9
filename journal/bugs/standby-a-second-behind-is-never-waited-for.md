# A standby that was always a second behind was never waited for

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises.
- **How it showed:** Under steady writes, a replica showed 2,177 orders, and a failover kept 2,089. The log said nothing.
- **Cause:** A standby became awaited only if it had all that the stream had passed half a second before.
- **Fix:** It becomes awaited once it has what the stream wanted 4.5 s before. One that has been given up must first reach what it lacked. The log tells of a standby that is behind at the start.
- **Test:** `standbys::freshness::a_standby_that_is_always_a_second_behind_comes_to_be_awaited`.
- **Cost:** Such a standby now delays commits by its lag, as the manual says.
