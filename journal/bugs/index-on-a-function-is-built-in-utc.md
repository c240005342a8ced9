# An index on a function was built in UTC

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the store.
- **How it showed:** 15 rows through the index, and 24 by a scan.
- **Cause:** Only the function's signature and the names in its body were judged, which missed a cast.
- **Fix:** Each statement and assignment is judged when it is reached, by the rule for an index's own expression. A row that fails
  is a candidate for every probe.
- **Test:** `an_index_on_a_function_does_not_assume_a_time_zone`.
- **Cost:** An index that depends on the time zone no longer spares any reading.
