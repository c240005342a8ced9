# The batches of an answer that is on its way are outside the budget

**Open.** No fix has been tried yet.

- **How it showed:** 40 clients asked for a report over rows of 1 kB, and did not read it. A primary and a replica, each with 256 MB, held 658 and 693.
  Four cursors on a join of rows of 6 kB took that primary to 424 MB. Four such joins with no cursor took the replica to 289 before it refused them.
- **Cause:** A report has several batches between its operators and its client, some 16 MB for such rows, which no pool counts. One that waits for its client
  gives up its place among the running ones, so any number can hold that much. The guarantees admitted "a batch of rows" at `f6fbb40` already.
  What the joins held was not traced.
- **What a fix needs:** Count a report that has waited for its client as [a stopped cursor is](bug-first-cursors-exceed-memory.md), and let it keep its place if there is no room.
- **Test:** `clients_that_stop_reading_their_reports_fit` in `crates/freshet/tests/e2e/waiting.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
