# An index of a float's text missed rows while `extra_float_digits` was under 1

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of `986c24b5`, which brought it.
- **How it showed:** With an index on `(x::text)` and the setting at 0, `WHERE x::text = '0.3'` gave one of two rows.
- **Cause:** Entries are made with no session, and so with all digits. While replicas had only that setting, printing a float passed for the same everywhere.
- **Fix:** It counts as depending on a setting, as printing an interval does. Such an index is not built, and within a function such a row is a candidate for every probe.
- **Test:** `an_index_of_a_floats_text_loses_no_row_under_extra_float_digits`.
- **Cost:** Queries by such an index are slower, under the default setting too.
