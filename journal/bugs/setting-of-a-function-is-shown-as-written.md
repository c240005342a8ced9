# `current_setting` gave a function's `SET` clause as it was written

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** `SET work_mem = 65536` gave `65536`, and `64MB` on the source.
- **Cause:** `proconfig` keeps the text, and the overlay handed that out.
- **Fix:** Sizes, durations, zones and switches are spelled as `SHOW` does. Reading any other value is refused.
- **Test:** `a_setting_of_a_function_is_shown_as_on_the_source`.
- **Cost:** None.
