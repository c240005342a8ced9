# A condition on the text of a window's key was applied after the window

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** With `1 day` and `24 hours` in one partition, a replica counts two rows and the source one.
- **Cause:** PostgreSQL moves a condition on a partition's key beneath the window.
- **Fix:** `bind/early_conditions.rs` makes the same move. `GROUP BY`, `HAVING`, `DISTINCT` and `DISTINCT ON` had the mistake too.
- **Test:** `a_condition_on_the_text_of_a_key_comes_before_its_window_or_group`.
- **Cost:** Such a condition is asked twice. Binding a report's `WHERE` walks its `FROM` once more.
