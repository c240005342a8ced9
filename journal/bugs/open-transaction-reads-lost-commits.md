# An open transaction went on reading commits that the source had lost

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of copies.
- **How it showed:** 12 s after the fresh copy, a new statement of a `REPEATABLE READ` transaction read the lost row.
- **Cause:** A transaction's snapshot was given again with no question. The first fix left cursors out (`cursor-reads-lost-commits`).
- **Fix:** Every sign of a loss goes through `Node::raise_doubt`, which counts. A snapshot or a cursor from before the last doubt fails with `40001`.
- **Test:** `an_open_transaction_or_cursor_reads_no_lost_commit` in `postgres_source/lost_histories.rs`.
- **Cost:** One uncontended read lock for each such statement, and each fetch. A doubt that proves groundless, or a damaged store, also ends these transactions.
