# With 300 open jobs, two leaders held 292 and 286 MB of `--memory 256MB`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** In [checks from outside](../211-promises-checked.md) with 300 transactions of about 1 MB, readers, kills and old disks, on a machine at a load
  of 200, leaders held up to 299 MB. Seed 6106 showed it again, with 266 MB.
- **Cause:** That leader's memory map had 95 MB of the program's own pages, and 27 MB of stacks. The shares left about 25 MB for both. The stacks are of threads that are added when
  sessions' polls look stuck, as on a busy machine they all do: another leader had 384 threads, where an idle one has 186.
- **Fix:** 80 MB come off `--memory` for the program before the primary divides it. The pool for long statements adds at most 48 threads.
- **Test:** `three_hundred_open_jobs_fit_a_leader` in `tools/e2e/tests/e2e/voters/crowds.rs`. It has neither the readers nor the faults, and **was never seen to fail**,
  so the evidence is from outside. With the fix, leaders in that seed peaked at 215 MiB, of the 244 that 256MB is. One that led for 150 s with no fault reached 196 MiB in its
  first 15 s, and no more than 200 after. **With four times the jobs [it was still far over](a-thousand-jobs-take-a-leader-over-its-budget.md).**
  In one of the two runs of that seed, at a load of 140, a read of 128 keys had no answer from the leader for 10 s. [That has been traced since](reads-queue-behind-jobs-for-wide-rows.md).
- **Cost:** With 256MB the store has about 50 MB and not 90, and open transactions 13 MB and not 24, so it compacts more, and jobs stream sooner. With 1GB they have a ninth less.
  More than 48 long statements beyond the processors, each stuck in one step, now hold up other long ones.
