# `max_staleness` passed on the old primary for a second after its address had moved

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises, with both front ends.
- **How it showed:** Under a bound of 200 ms a query lacked a commit that was 1.0 s old.
- **Cause:** Only the question of a wait looked for a successor. The positions for a bound, and for a replica that starts, rested on the session's open connection.
- **Fix:** All go through [one check](../720-one-check-for-every-position.md).
- **Test:** `max_staleness_does_not_pass_on_the_old_primary_after_its_address_has_moved` in `postgres_source/standbys/successors.rs`.
- **Cost:** Each proof of a bound takes a login to each host. A replica asks four times within the bound.
