# A short default, `VACUUM FULL` and an update halted every replica

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** after `ADD tags text[] DEFAULT '{a,b}'` and those two, the table failed with `XX001`. Replicas halted once they folded
  its rows, and again at each start.
- **Cause:** the proof took the length of a default's text for its stored size, so it missed that the rewrite could TOAST it. And the
  vacuum took a row that it could not put together for a reason to stop the node.
- **Fix:** the source says how large the stored value is, and a rewrite then costs a copy. The vacuum leaves such a row as it is,
  so only that table's readers fail.
- **Test:** `a_default_that_is_short_only_as_text_survives_a_rewrite_that_toasts_it` in `tools/e2e/tests/e2e/postgres_source/rows.rs`, and
  `a_row_that_cannot_be_put_together_…` in `crates/store/tests/store/segments.rs`. Without the fix both met "an unchanged column lies
  beyond the end of its row".
- **Cost:** one copy of such a table, at its first rewrite. Formats 5.
- **Attack:** twelve defaults near the limit (text, numeric, composite, domain, range, compressed and others), each with `VACUUM FULL` or
  `CLUSTER` and an update. The rows agreed, and no node halted.
