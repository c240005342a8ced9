# A function that polls `pg_last_wal_replay_lsn()` runs until it is cancelled

**Open.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of `55f74018`, which brought it.
- **How it showed:** A loop that waits for a position ends only at `statement_timeout`.
- **Cause:** Within a function the position is [the snapshot's](bug-function-is-told-a-position-beyond-its-snapshot.md). Before that fix the loop ended, and
  the function then read stale rows as if they were fresh, which is worse.
- **What a fix needs:** [New snapshots within a `VOLATILE` function](bug-volatile-function-never-sees-a-later-commit.md). `WAIT FOR LSN` before the call avoids it.
- **Test:** `a_function_that_polls_the_position_ends_once_that_is_passed`, which is expected to fail.
- **Cost:** The session spins.
