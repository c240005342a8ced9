# Hundreds of bulk writes that wait for a lock take a primary over `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** Under `--memory 256MB`, 200 UPDATEs of a range waited for its first row, which rows of 250 kB followed. The primary
  held 372 MB.
- **Cause:** A statement that waited for a lock gave back its permit for a full batch, and kept the batch: a megabyte or so.
- **Fix:** A cursor locks a batch only up to the first row that another holds. Those before it are written or sent, and the others put off by their keys.
  It lets go of its scan's page, waits for that one row with at most 2 kB of it, and needs a permit again for the rest.
  An INSERT cannot read its batch again, so that is counted with the connections while it waits. That was [not always enough](many-waiting-inserts-pass-the-budget.md).
- **Test:** `writers_that_wait_for_one_row_do_not_keep_the_ordinary_ones_after_it`, `queries_that_wait_on_their_way_backwards_do_not_keep_the_rows_beyond` and
  `inserts_that_wait_with_a_full_batch_are_counted` in `tools/e2e/tests/e2e/waiting.rs`, which all passed the budget without the fix.
  `a_write_that_is_held_up_again_and_again_changes_each_row_once` guards its answers. 200 waiters now peak at 81 MiB, and 800 at 92.
- **Cost:** The rest of a batch is read again after each wait. An INSERT that must wait with a batch gets `53200` if there is no room for it: with 256MB,
  beyond about 17 of a megabyte each.
