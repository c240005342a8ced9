# `max_staleness` refused for ever after a refill from another history

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of copies.
- **How it showed:** The replica was current, and said that it was "at least 36 s behind", and rising.
- **Cause:** The proof stopped at the first sampled position that was not applied, and one of the old history never is.
- **Fix:** The last applied sample counts, and a new store forgets those that it has not applied.
- **Test:** `max_staleness_passes_again_after_a_refill_from_another_history` in `postgres_source/lost_histories.rs`.
- **Cost:** None.
