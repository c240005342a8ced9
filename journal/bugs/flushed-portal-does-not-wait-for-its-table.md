# On a replica, a flushed `REPEATABLE READ` portal got `40001` where it could have waited

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The transaction's first query was bound, flushed and then executed while its table was being copied. Without the
  Flush it would have waited for the copy.
- **Cause:** The Flush took the transaction's snapshot for the portal. The Execute found the table missing there, too late to take another.
- **Fix:** Such a portal waits for its tables before it keeps the snapshot, and no reply leaves meanwhile.
- **Test:** `a_portal_that_is_flushed_before_it_runs_waits_for_its_table` in `crates/server/tests/sql/table_waits.rs`, which got `40001`
  without the fix.
- **Cost:** If that portal is a report, it is bound once more.
