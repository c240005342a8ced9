# Behind a standby, waits passed for ever after the primary's address had moved

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises, with both front ends.
- **How it showed:** The old primary ran on, and the followed standby stayed with it. For all 20 s, `WAIT FOR LSN` and `max_staleness` passed without the new primary's commit.
- **Cause:** The decoder kept one connection to each other host for good, and a balancer leaves those where they are.
- **Fix:** Every host gets new logins, in [one check](../720-one-check-for-every-position.md). The connection to the primary is dropped once a login meets another server there. A primary's places count only once the standby has replayed a landmark that was left on it, since a copy of the same timeline has the same numbers.
- **Test:** `behind_a_standby_neither_passes_once_the_primarys_address_has_moved` in `postgres_source/standbys/successors.rs`.
- **Cost:** A login a second to each host. Twenty transaction ids after each start of the decoder or of either server.
