# A cursor saw the pool's other queries after SET ROLE

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** One on `pg_stat_activity` showed another session's text.
- **Cause:** That view's use of the role was not noted.
- **Fix:** It is, so such a fetch is `0A000`.
- **Test:** `a_cursor_is_refused_after_a_change_of_what_it_reads_and_only_then`, in [postgres_source/roles/cursors.rs](../../tools/e2e/tests/e2e/postgres_source/roles/cursors.rs).
- **Cost:** None.
