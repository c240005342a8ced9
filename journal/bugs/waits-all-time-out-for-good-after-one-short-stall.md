# After one stall, every `WAIT FOR LSN` timed out for good

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of [the fix of waits](wait-passes-on-a-lost-history.md).
- **How it showed:** 2,845 of 2,845 waits timed out on a healthy replica. And on a kept copy a wait never ended (`wait-on-a-salvaged-copy-never-ends`). Both came with that fix.
- **Cause:** The oldest waiting session asked for all. When it timed out the question went with it, and the next had as little time left.
- **Fix:** The replica's own task asks. A kept copy refuses a wait with `57P03`.
- **Test:** `waits_pass_again_after_a_stall_in_which_they_have_timed_out` in `postgres_source/positions.rs`, and `without_credentials_the_operator_reads_all_under_any_name` in `postgres_source/kept_copies/mod.rs`.
- **Cost:** None.
