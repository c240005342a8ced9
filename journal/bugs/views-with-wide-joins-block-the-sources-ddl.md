# Views that join wide tables held up the source's migrations

**Fixed** in part. What is left [has no test](../../docs/known-issues.md#without-a-test).

- **Kind:** Harm to the source
- **Found by:** an outside case on real processes.
- **How it showed:** Thirty views each joined a table to twelve copies of one with 1,500 columns. An `ALTER TABLE` with a `lock_timeout` of 5 s failed again and again.
- **Cause:** The mirror prints each view five times in one message, which keeps its tables locked for up to 25 s. One printing took 0.3 s on PostgreSQL 15, in one run.
- **Fix:** After 250 ms a second connection watches, and cancels the printing once anybody waits for its locks. The view is read again later.
- **Test:** `views::a_view_that_is_slow_to_print_gives_way_to_a_migration`.
- **Cost:** A reading ends only when it has printed all such views, so other views of the altered table wait for that.
