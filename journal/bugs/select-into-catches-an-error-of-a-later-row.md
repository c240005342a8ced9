# `SELECT INTO` caught the error of a later row

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** The handler's -1, where the source gives 42.
- **Cause:** All rows were computed, and then all but the first dropped.
- **Fix:** The query gets a `LIMIT`, as does the last of a function in SQL. A report still computes many rows at once. So after an
  error its rows are counted, and if there are more than were wanted, no handler may catch it.
- **Test:** `no_handler_catches_the_error_of_a_row_that_was_read_ahead`.
- **Cost:** A report that fails there is followed by one that counts its rows.
