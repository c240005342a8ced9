# Open transactions lost a capped slot, and then no commit showed

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** Under `max_slot_wal_keep_size`, the source took the slot beside twenty open transactions of 200 kB, a hundred of 3,000 savepoints, one row of 3 MB, or any job that had altered its table. The fresh copy then waited for the same transactions.
- **Cause:** The slot moved only to bookmarks. Their size set their period, whatever the cap, and a job with over 2 MB of state, or with an unsettled table, had none.
- **Fix:** The cap bounds the period, an idle job's bookmark is a heading only, and the widest row fits in one. Near the cap [the slot moves on without any](../741-a-job-costs-only-its-own-tables.md).
- **Test:** `wal::outrunning::so_it_does_many_whose_bookmarks_are_large_and_one_that_ends_in_a_wide_row` and `the_slot_moves_on_without_a_job_that_can_have_no_bookmark`.
- **Cost:** Under a small cap, a job that keeps writing has its whole state written for each eighth of the cap.
