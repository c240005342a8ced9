# Followers stayed with a relay whose disk stalled

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of a whole night, on separate machines.
- **How it showed:** A lead's writes took 0.5 to 2.5 s. Its three followers lagged with it by up to 5 s, while both decoders were within 0.1 s.
- **Cause:** A relay said that its followers could do no better as long as it had room for commits. Such a one is left only when it stands still for 1.5 s, and never for being late.
- **Fix:** It no longer says so while an append takes 250 ms, or shorter ones do with hardly a pause, nor for 2 s afterwards. It is then left like a decoder, once it is half a second late.
- **Test:** `a_stall_counts_while_it_lasts_and_through_the_quick_appends_that_follow`, in `stream/src/stalls.rs`, and `a_replica_leaves_a_relay_whose_disk_lets_commits_only_trickle`, in `cascading.rs`.
