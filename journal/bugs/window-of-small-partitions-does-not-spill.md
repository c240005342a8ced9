# Some windows over small partitions fail with `53200` and do not spill

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Raise `--query-memory`.
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** `max(price * quantity) OVER (PARTITION BY customer)` failed with three rows in a partition.
- **Cause:** `Stages::of` leaves the window to DataFusion, which keeps all its input.
- **What a fix needs:** Such windows must run a few partitions at a time. No fix has been tried yet.
- **Test:** `a_window_over_small_partitions_needs_little_memory` in `tools/e2e/tests/e2e/postgres_source/forms/orders.rs`, which is expected to
  fail.
- **Cost:** None, since nothing has changed.
