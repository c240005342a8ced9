# A change of time zone ended a cursor of integers

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** A loop that set each tenant's zone got `0A000` at its second fetch.
- **Cause:** The fix for cursors took every query to depend on the zone.
- **Fix:** A short query of plain columns, with no call, cast or string, is spared.
- **Test:** `a_cursor_is_refused_after_a_change_of_what_it_reads_and_only_then`, in [postgres_source/roles/cursors.rs](../../tools/e2e/tests/e2e/postgres_source/roles/cursors.rs).
- **Cost:** Other cursors are still refused after such a change.
