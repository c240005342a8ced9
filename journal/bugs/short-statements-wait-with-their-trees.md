# Hundreds of short but intricate writes that wait for a lock take a primary over `--memory`

**Open.** No fix has been tried. The code was read for one: a prepared plan and a write with a subquery both use their tree while they run, so it is no small change.

- **Kind:** Memory and delay
- **How it showed:** 1,200 writes of just under 1 kB, each with 125 calls, waited for a lock on a primary with 256 MB. It reached 768 MiB if that was a table's lock, 967 if they had a subquery, and 897 if they were unnamed prepared statements.
- **Cause:** A text of under 1 kB is taken to be part of its connection's cost, but such a tree has 600 kB. [Other writes drop theirs](a-thousand-jobs-take-a-leader-over-its-budget.md) once they are bound. These have not been bound yet, or still need it.
- **What a fix needs:** To count them at their parsing would make ordinary statements queue, and the lock's holder with them. So each must drop its tree for the wait, and make it again from its text.
- **Test:** `other_short_writes_that_wait_with_their_trees_fit_a_primary` in `tools/e2e/tests/e2e/voters/crowds.rs`, which is expected to fail in each of the three ways.
- **Cost:** none, since nothing has changed.
