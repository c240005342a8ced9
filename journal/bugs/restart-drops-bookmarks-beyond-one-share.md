# A restart dropped the jobs whose bookmarks exceeded one share of the budget

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** After a clean restart, 160 of 300 jobs of 2,000 savepoints resumed. With `--memory 64MB`, one job of 20,000 did not. Under a cap, all tables were then copied. Nothing was logged.
- **Cause:** Each bookmark could have 2 MB, but all together were read within one share, of 512 kB to 16 MB.
- **Fix:** They are read one at a time and spilled, and the jobs are taken up in batches. Each job that is dropped is logged with its reason.
- **Test:** `wal::outrunning::the_least_decoder_resumes_jobs_whose_savepoints_exceed_its_budget`.
- **Cost:** One more question to the source for each 4 MB of bookmarks.
