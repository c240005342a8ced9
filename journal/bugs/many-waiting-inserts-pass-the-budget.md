# Hundreds of bulk inserts that waited for one row could take a primary over `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** Once, in a full run of the tests. 250 INSERTs of a megabyte each met one locked key, and the primary held 271 MB of 256 when the test stopped it.
- **Cause:** [Their batches were counted while they waited](lock-waiters-keep-their-batches.md) for the lock, and at no other time. An INSERT filled its batch whether it had a permit or not,
  so on a busy machine all could be filling one at once. And the count ended with the wait, though the batch had yet to be admitted.
  It shows readily if the clients connect first, and then all send at once: without the fix, 250 reached 271 MiB, and 1,200 reached 839.
- **Fix:** A batch grows beyond 8 rows or 2 kB only under a permit (`sql/src/plan/inserter.rs`). One that has waited for a lock stays counted until it is written.
- **Test:** `inserts_that_wait_with_a_full_batch_are_counted` in `tools/e2e/tests/e2e/waiting.rs`, with its limits as they were, and no marker. It fails without the fix only rarely.
  `inserts_that_come_together_and_wait_with_a_full_batch_fit_a_primary` in `voters/crowds.rs` connects first, and failed without it.
- **Peak:** 83 MiB with 250 such INSERTs, and 95 with 1,000, of 256 MB (244 MiB).
- **Cost:** An INSERT that finds no permit free writes a few rows at a time. 1,200 at once took 25 s, against 9 before, on a machine whose load was over 100 both times.
