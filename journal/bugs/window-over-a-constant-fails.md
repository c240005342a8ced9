# A window that was partitioned by a constant of shared rows was an internal error

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** One of [a million random queries](../216-a-million-queries.md) got `XX000`, "Expects PARTITION BY expression to be ordered". It had an `INTERSECT ALL`, which is a window, over a constant column of a `WITH` query with a `LIMIT`.
- **Cause:** DataFusion took the column for a constant and left it out of the window's sort. When the window came to run it no longer knew that.
- **Fix:** A window with a key that is believed constant is told nothing of its input's order (`query/src/engine/orderings.rs`).
- **Test:** `a_window_is_partitioned_by_a_constant_of_shared_rows` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which fails without the fix.
- **Cost:** Such a window, as in `PARTITION BY k … WHERE k = 1`, always sorts its rows.
