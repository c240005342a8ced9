# Hundreds of bulk inserts that wait for one row can still take a primary over `--memory`

**Open.** No fix has been tried yet.

- **How it showed:** Once, in a full run of the tests. 250 INSERTs of a megabyte each met one locked key, and the primary held 271 MB of 256 when the test stopped it.
- **Cause:** Not traced. [Their batches are counted while they wait](bug-lock-waiters-keep-their-batches.md), which is enough in most runs.
- **Test:** `inserts_that_wait_with_a_full_batch_are_counted` in `crates/freshet/tests/e2e/waiting.rs`. It is marked as failing sometimes, so it no longer guards that fix. Only the answers that come before a failure are checked.
