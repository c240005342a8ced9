# A cursor that had failed could not be closed

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a second independent model-run test of clients and connectors.
- **How it showed:** After a FETCH failed in a savepoint, psycopg's CLOSE was `34000`, and aborted the outer transaction.
- **Cause:** The portal was put back only on success.
- **Fix:** It is kept as failed: a further FETCH is `55000`, as on the source.
- **Test:** `a_cursor_that_has_failed_can_be_closed`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** None.
