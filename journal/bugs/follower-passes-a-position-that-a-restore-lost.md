# A following voter passed a position that a restore had lost

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the built-in primary.
- **How it showed:** `WAIT FOR LSN` said `success`, and the row committed before that position was missing.
- **Cause:** Only replicas asked whether their history had leapt over the position.
- **Fix:** `History::check_has_used` serves both.
- **Test:** `a_following_voter_refuses_a_position_that_the_restore_has_lost` in `voters/restore.rs`.
- **Cost:** None.
