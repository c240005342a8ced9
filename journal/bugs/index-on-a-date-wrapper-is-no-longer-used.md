# An index on a wrapper of `text::date` was not used

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** Lookups by such an index became scans.
- **Cause:** [Judging bodies](index-on-a-function-is-built-in-utc.md) at first took every cast to a date for one that depends
  on `DateStyle`.
- **Fix:** That was needless: an index's locale reads no date whose fields could be in either order, so only such a row is a
  candidate for every probe.
- **Test:** `an_index_that_reads_dates_is_kept_and_assumes_no_order_of_their_fields`.
- **Cost:** None.
