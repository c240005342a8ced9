# A `--trust-disk` that stays in a command line counts again for a disk from before its first use

**Open.**

- **Kind:** Lost data
- **Workaround:** Take the flag out after the one start that needs it.
- **Found by:** a model-run test of the fixes.
- **How it showed:** A voter kept the flag, and its disk was put back from an older backup. With one voter down and no decoder, it and the third led without an acknowledged commit.
- **Cause:** The mark that says [the last start had the flag](../711-waiting-for-a-known-follower.md#a-flag-that-stays) is on the disk that goes back.
- **What a fix needs:** The word must name one state of the disk, as by a token, or be given by a command on the stopped directory. Either changes the documented flag, and has not been tried.
- **Test:** `nor_does_it_count_again_for_a_disk_from_before_its_first_use` in `voters/old_members.rs` is expected to fail.
