# A held cursor missed the last SET before its commit

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** `DECLARE … WITH HOLD; SET app.tenant` in one message gave the former tenant's row.
- **Cause:** The commit noted the settings with which the last statement began.
- **Fix:** It notes the session's present ones.
- **Test:** `a_cursor_is_refused_after_a_change_of_what_it_reads_and_only_then`, in [postgres_source/roles/cursors.rs](../../tools/e2e/tests/e2e/postgres_source/roles/cursors.rs).
- **Cost:** None.
