# A purge beside many open jobs held up all commits

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** 300 jobs had each inserted 4,000 rows, and stayed open. Another deleted two million rows. A small commit had not shown after 20 s of the decoder's processor time.
- **Cause:** Each deleted key was sought among the last inserted keys of every open job, and those that had been spilled were read again for each run.
- **Fix:** One index of all jobs' keys says which job may have a key, and only that one's are read. See [800](../800-a-change-costs-the-same-beside-any-number-of-jobs.md).
- **Test:** `overtaking::tests::a_delete_reads_the_keys_of_no_job_that_lacks_its_own`.
- **Cost:** The index stays in memory, at about 10 kB for each open job that has inserted a thousand rows.
