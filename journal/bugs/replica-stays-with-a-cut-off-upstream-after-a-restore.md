# After a restore, a replica stayed with an upstream that was cut off

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of copies.
- **How it showed:** It heard the decoder, never turned to it, and refused for all the 60 s that were watched.
- **Cause:** Upstreams were graded by bare positions, and the new history's were lower.
- **Fix:** Between histories the youngest vouch decides. An upstream that it has left out for 5 s is graded below any that it names.
- **Test:** `a_replica_leaves_an_upstream_that_is_cut_off_on_the_lost_history` in `postgres_source/lost_histories.rs`.
- **Cost:** After a restore, a relay that is over 5 s behind may lose its followers for a while.
