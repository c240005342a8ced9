# The decoder rewrote its user's publication, and another subscriber lost commits

**Fixed.**

- **Kind:** Lost data
- **How it showed:** A cluster followed the owner's publication `freshet`, and was started again with `--tables orders`. The
  decoder took `invoices` out of it, and an ordinary subscription never got the next invoice.
- **Cause:** It took any publication of the slot's name for its own. Only dropping looked at the comment that marks ours.
- **Fix:** The check and every connection refuse a publication of that name without the comment. Each `ALTER` and `DROP` also
  looks for the comment in its own transaction, and fails without it.
- **Test:** `a_publication_that_only_has_the_slots_name_is_left_alone` and
  `so_is_one_that_its_owner_takes_over_under_a_running_decoder` in `tools/e2e/tests/e2e/postgres_source/refusals.rs`.
  Without the fix, a table was taken out in one and added in the other.
- **Cost:** If the comment is removed from our publication, as by a restore without comments, the decoder stops until that
  publication is dropped.
- **Attack:** A second reader read the change, and ran its tests behind 14.19, 16.10, 17.6 and 19. Nothing came of it.
