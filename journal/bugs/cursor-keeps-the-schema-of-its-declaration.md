# A cursor kept the current_schema of its declaration

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** A policy on `current_schema()` gave the former tenant's row.
- **Cause:** Reading the search path was not noted.
- **Fix:** It is, so such a fetch is `0A000`.
- **Test:** `a_cursor_is_refused_after_a_change_of_what_it_reads_and_only_then`, in [postgres_source/roles/cursors.rs](../../tools/e2e/tests/e2e/postgres_source/roles/cursors.rs).
- **Cost:** None.
