# An unused window's keys were never computed

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** `WINDOW w AS (ORDER BY 1 / (id - 1))` was answered, and the source failed. So was an ungrouped column there.
- **Cause:** The keys were bound for their names, and then dropped.
- **Fix:** Any key but a plain column is refused, and so is any key in a query that groups.
- **Test:** `an_unused_window_whose_keys_could_fail_is_refused`.
- **Cost:** Harmless keys such as `amount + 1` are refused too.
