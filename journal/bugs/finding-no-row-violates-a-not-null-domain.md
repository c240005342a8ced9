# Finding no row violated a `NOT NULL` domain

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `SELECT id, lower(name) INTO r` was a false `23502` for a `%ROWTYPE`, if it found nothing.
- **Cause:** Once assignments checked domains, so did the NULLs that stand for no row.
- **Fix:** Such a row is emptied with no check, as in `exec_move_row`.
- **Test:** `values_of_ordinary_types_pass_through_functions_and_views`.
- **Cost:** None.
