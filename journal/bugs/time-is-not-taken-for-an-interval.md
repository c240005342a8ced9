# `avg` and `date_trunc` of a time were `42883`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of clients.
- **How it showed:** Django sends `date_trunc('second', time)`. `sum(time)` and `time * 3` failed too.
- **Cause:** A time became an interval only by assignment.
- **Fix:** A call that fits nothing is tried with its time as an interval, and so are `sum` and `avg`.
- **Test:** `a_time_is_taken_for_an_interval`.
- **Cost:** None.
