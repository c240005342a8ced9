# After a restore that went far back, no copy of the lost commits was kept

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of copies.
- **How it showed:** The source went back by over 1 GB of WAL. The replica refused logins, `kept/` was empty, and the decoder's advice was to empty the replica's directory.
- **Cause:** Only the frame that disowns the rows made a copy, and the position limit never let that frame leave.
- **Fix:** A store that has stood still for 3 s in a withdrawn stream is kept. The wait spares a second copy where that frame is on its way.
- **Test:** `a_store_is_kept_after_a_restore_that_goes_far_back` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** A withdrawal that a decoder later takes back can leave a needless copy.
