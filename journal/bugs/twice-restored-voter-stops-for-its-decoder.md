# A voter that was restored again was stopped by a decoder of the first restore

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** the simulator's seed 147.
- **How it showed:** A lone voter was restored, got a disk from before that, was stopped by its decoder, and was restored again. The same decoder stopped it once more, with "its disk is behind".
- **Cause:** Its clock had gone back, so the second restore went on from an earlier position than the first. A follower beyond a voter's end proves that commits are missing.
- **Fix:** The file that keeps a voter stopped also has the furthest position that a follower has shown it, and a restore goes on beyond that. The decoder then lies within the leap, and is told that it is on another history. Letting a lone voter ignore far followers was rejected: that would hide a disk from before a restore.
- **Test:** `a_voter_that_is_restored_again_is_not_stopped_by_a_decoder_of_the_first_restore` in `catching_up.rs`, and the seed.
- **Cost:** None.
