# A sorted `RETURN QUERY` lost the rows before a caught error

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** The source gave 1 and the handler's -1. A replica gave only -1.
- **Cause:** `fails_at_once` tries the query with `LIMIT 1`, but the replica computed outputs before the sort, so a later row's error passed
  for the first's.
- **Fix:** Calls in a select list are made after its sort and limit, as `make_sort_input_target` has it. Where a held call is still beneath
  a sort, as in a view, the try proves nothing. The call is then `0A000`, as is any whose handler would keep rows.
- **Test:** `a_handler_keeps_the_sorted_rows_before_its_error_or_is_refused`.
- **Cost:** Such a call is refused.
