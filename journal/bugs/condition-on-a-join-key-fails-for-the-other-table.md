# A condition on a join's key can fail for a value of the other table

**Fixed.** Such a condition no longer narrows the other table before the join, which may then read more rows. That includes any that only might fail, as most functions might.
Planning moves the conditions past such a join twice. Neither cost has been measured.

- **Kind:** Wrong answers
- **How it showed:** `SELECT … FROM shares a JOIN shares b ON b.units = a.id WHERE 100 / a.id > 20` was `22012` if some `b.units` is 0, though no `a.id` is. PostgreSQL answers.
  So it was with a `LEFT JOIN`, and at `f6fbb40`. No wrong row has been seen. With the equality in `WHERE` (`FROM a, b WHERE …`), the query was answered.
- **Cause:** DataFusion copies a condition on one key of a join to the other key, whether or not it can fail. PostgreSQL copies only equalities.
- **Fix:** `engine/copied_conditions.rs` wraps that rule. It also moves the conditions past the same join without its keys, which shows what is a copy, and drops the copies that can fail by row.
  The others, such as comparisons with constants, are copied as before.
- **Test:** `a_condition_on_a_join_key_is_not_asked_of_the_other_table` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
