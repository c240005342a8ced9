# A wait passed after an address had moved, if the URL had two hosts

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises, with both front ends.
- **How it showed:** For up to a second after the move, some 80 waits passed without their commit.
- **Cause:** A wait asked the session's own address anew only if the URL had no other.
- **Fix:** It asks every host, in [one check](../720-one-check-for-every-position.md).
- **Test:** `nor_if_the_url_has_another_host_beside_the_address` in `postgres_source/standbys/successors.rs`.
- **Cost:** With several hosts, a wait takes a login where it took a query.
