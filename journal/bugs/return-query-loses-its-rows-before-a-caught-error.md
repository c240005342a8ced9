# `RETURN QUERY` lost its rows before a caught error

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** No rows, where the source gives two.
- **Cause:** The rows are read ahead, and only `FOR` marked the error as one that must not be caught.
- **Fix:** Both mark it.
- **Test:** `no_handler_catches_the_error_of_a_row_that_was_read_ahead`.
- **Cost:** Catching such an error is `0A000`.
