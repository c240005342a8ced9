# If the slot's WAL had been deleted, or the sender failed on a row, the decoder reconnected for ever

**Fixed.**

- **Kind:** Lost data
- **How it showed:** The source crashed, and was started again after `pg_resetwal`. The decoder repeated "requested WAL segment has already been removed", with
  either front end. The replica went on showing a commit that the source had lost, and got no new one. So it was after a file of the WAL was deleted by
  hand. And with `pgoutput` all tables stopped for good at a row on which a row filter divided by zero, or whose enum's label had been deleted from `pg_enum`.
- **Cause:** Such a slot still says that it is good. Only internal errors and limits counted as failures of the sender, after which all tables are copied. Every
  other error was taken for a passing one. And the errors of the second connection of `--read wal` did not count at all.
- **Fix:** The passing kinds of error are listed, and every other counts (`source/wire/mod.rs`), on that connection too (`session/wal_feed.rs`). Once the slot is given up,
  a history that only it could have proved is disowned.
- **Test:** `a_slot_whose_wal_has_been_deleted_brings_a_fresh_copy`, `so_it_does_if_only_an_old_job_needs_that` and `and_if_the_sender_can_never_pass_a_row` in
  `tools/e2e/tests/e2e/postgres_source/slot.rs`. Without the fix the replica never caught up in any of them.
- **Cost:** A file of the WAL that is missing for only a second now costs a fresh copy. So does each row on which a filter fails, while the publication has it.
