# The decoder followed a stale copy of its primary

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of histories, disks and copies.
- **How it showed:** A copy had been started without `standby.signal` on a host of the URL. After a restart of the decoder, a replica lost a commit that it had shown.
- **Cause:** Of two primaries of one timeline, the last to answer was taken.
- **Fix:** The host that the stream has followed comes first, then one with the slot, then the URL's order. Another primary of that timeline is followed only if it proves to have every commit, or once the former has become a standby or has left the URL.
- **Test:** `a_stale_copy_of_the_primary_is_not_followed_even_while_that_restarts` in `tools/e2e/tests/e2e/postgres_source/standbys/freshness.rs`.
- **Cost:** After a restore to another of the URL's hosts that keeps the timeline, the lost host must be taken out of the URL.
