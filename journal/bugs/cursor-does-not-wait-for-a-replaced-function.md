# A cursor did not wait for a function that had just been replaced

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a second independent model-run check of the promises.
- **How it showed:** `FETCH` was `55006` at once, where a plain query waits for the new text.
- **Cause:** A function's body is bound at FETCH, when the cursor can take no other snapshot.
- **Fix:** DECLARE first waits for the functions that its text names, and those that theirs name. Starting again at FETCH was
  rejected, since the cursor would show commits from after its DECLARE.
- **Test:** `a_cursor_waits_for_the_helper_of_its_function`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** DECLARE reads those texts. A FETCH can still be `55006` for a table, a view or the catalog that a function reads, or
  for a helper of a function that only a view or a policy calls.
