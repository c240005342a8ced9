# Hundreds of bulk writes that wait for a lock take a primary over `--memory`

**Open.**

- **How it showed:** Under `--memory 256MB`, 200 UPDATEs of a range waited for its first row, which rows of 250 kB followed. The primary
  held 372 MB.
- **Cause:** A statement that waits for a lock gives back its permit for a full batch, and keeps the batch: a megabyte or so.
- **What a fix needs:** To drop the rows that are not locked yet, to write those that are, and to wait for a permit again after the lock.
  `decide` in `crates/primary/src/transaction/rows.rs` compares a row with the transaction's own write of it, so the row cannot simply go.
- **Test:** `writers_that_wait_for_one_row_do_not_keep_the_ordinary_ones_after_it` in `crates/freshet/tests/e2e/waiting.rs`, which is
  expected to fail.
- **Cost:** none, since nothing has changed.
