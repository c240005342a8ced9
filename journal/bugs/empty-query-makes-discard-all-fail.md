# An empty query made the DISCARD ALL after it fail

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** In one pipeline they gave `25001`.
- **Cause:** The fix for `DISCARD ALL` counted an empty query as a statement.
- **Fix:** It no longer counts.
- **Test:** `a_later_error_in_its_pipeline_does_not_undo_discard_all`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
