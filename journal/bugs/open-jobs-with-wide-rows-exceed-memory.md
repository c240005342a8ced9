# Many open jobs with wide rows take the decoder beyond `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 300 open jobs with rows of 1 MB took it to between 340 and 420 MB of its 256, with either front
  end.
- **Cause:** A transaction's latest change is never placed, lest a delete [overtake](../032-an-insert-before-a-delete.md) it. So each
  job held one whole row, which nothing counted.
- **Fix:** What waiting jobs hold is weighed. Beyond [their share](../../crates/translate/src/budget.rs), the heaviest are *parked* in
  [a nameless file](../../crates/translate/src/spill.rs) until they go on. The row still has no position, so nothing new can be overtaken.
- **Test:** `a_decoder_fits_with_many_open_jobs_of_wide_rows`, which reached 186 MB of 128, and for the rows themselves
  `jobs_whose_wide_rows_have_been_spilled_commit_and_roll_back`, in `tools/e2e/tests/e2e/postgres_source/budgets.rs`.
- **Cost:** A parked row is enciphered, written and read once more, and takes disk meanwhile. If the disk refuses it, the session with the source begins again,
  every few seconds until there is room. That frees the file, and memory does not grow: 56 MiB of 61 with 60 jobs on a full disk, and 57 with 240.

| Open jobs with rows of 1 MB; peak in MiB under `--memory 256MB` | 75 | 300 |
|---|---|---|
| `--read pgoutput` | 75 | 76 |
| `--read wal` | 58 | 82 |
