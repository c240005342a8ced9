# The decoder's memory grows with a job's subtransactions

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** A loop with an `EXCEPTION` block for each of 3.5 million rows took it to 312 MB of its 256. With
  pgoutput, 1.5 million took it to 144 MB of 64.
- **Cause:** Each surviving subtransaction was kept in several lists and maps until the commit, and none was counted.
- **Fix:** Only the top of a job's stack stays in memory, and the rest is spilled in blocks (`translate/ranges.rs`, `translate/wal/subxids.rs`). So is
  the list in a commit's record, as it arrives. A rollback is followed, and a commit held against the source, some 16,000 at a time.
- **Test:** `a_decoder_fits_with_a_job_that_has_a_savepoint_for_each_row`, and for the rows `rollbacks_reach_savepoints_that_have_been_spilled`, in
  `tools/e2e/tests/e2e/postgres_source/budgets.rs`. `a_rollback_cuts_at_its_own_first_row_however_many_savepoints_have_been_spilled` is in `translate/tests.rs`.
- **Cost:** Some 25 bytes of disk for each subtransaction, and about 200 of memory for each 2,048. With pgoutput a commit takes two round trips for
  each 16,000 of them, where it took one for 50,000.

| Subtransactions of one job; peak in MiB under `--memory 64MB` | 375,000 | 1,500,000 |
|---|---|---|
| `--read pgoutput` | 55 | 54 |
| `--read wal` | 53 | 54 |
