# Dozens of statements that compute for long on one row held up other sessions' commits

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** On two cores, 60 sessions each computed for 3 s on a single row. Another session's COMMIT then took 60 s. It had
  taken 12 ms before [the cap on threads](many-jobs-take-a-leader-over-its-budget.md).
- **Cause:** A session stays in the background pool for a few polls after a statement of many rows. That pool added at most 48 threads, so
  once those were all in long polls, nothing else in it ran.
- **Fix:** A thread that has been in one poll for 2 s does not count towards the cap. Those beyond the cap end with their next poll, once the
  long ones are over.
- **Test:** `a_session_goes_on_while_more_others_are_stuck_in_the_background_than_a_busy_machine_gets_threads` in
  `crates/server/src/scheduler/mod.rs`.
- **Cost:** Each such statement has a thread's stack again. A burst of more than 48 can still hold the others up by 2 s for each 48.
