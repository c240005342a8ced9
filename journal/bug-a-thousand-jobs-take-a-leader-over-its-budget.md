# With 1,200 jobs at work, a leader held 426 MiB of `--memory 256MB`

**Open.**

- **How it showed:** In the one check from outside that had four times the jobs of [the bug before](bug-many-jobs-take-a-leader-over-its-budget.md), with readers and no fault, at a load of
  about 300. The program had 73 MiB, and there were no more threads than usual. It gained 230 MiB within five seconds, some 40 s into the run.
- **Cause:** Not known.
- **What a fix needs:** A heap profile of that leader, and then a share for what it shows.
- **Test:** `twelve_hundred_jobs_that_write_at_once_fit_a_primary` in `crates/freshet/tests/e2e/voters/crowds.rs`, which is marked as failing sometimes.
  It has as many jobs, but simpler ones, and no readers.
- **Cost:** none, since nothing has changed.
