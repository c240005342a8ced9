# A job that writes many tables, or is slow, makes a replica grow with its small segments

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** One job wrote 400 MB to 25 tables in key order, with keys of 2 kB. The replica had 4,663 segments, grew
  by 12 MiB for every 50 MB, and reached 180 MiB of 160.
- **Cause:** Each batch makes a segment for each table, down to 1/64 of the usual size, and each keeps ten keys in memory. An open
  job's segments were merged only if they overlapped.
- **Fix:** The vacuum joins an open job's small segments once a table has 16.
- **Test:** `the_small_segments_of_an_open_job_are_joined` in `crates/store/tests/store/memory.rs`.
- **Peak:** 99 MiB for the same job.
- **Cost:** Such a job's rows are written again while it is open.
