# A condition on a join's key can fail for a value of the other table

**Open.**

- **How it shows:** `SELECT … FROM shares a JOIN shares b ON b.units = a.id WHERE 100 / a.id > 20` is `22012` if some `b.units` is 0, though no `a.id` is. PostgreSQL answers.
  So it is with a `LEFT JOIN`, and at `f6fbb40`. No wrong row has been seen. With the equality in `WHERE` (`FROM a, b WHERE …`), the query was answered.
- **Cause:** By all signs, DataFusion copies a condition on one key of a join to the other key, whether or not it can fail. PostgreSQL copies only equalities.
- **What a fix needs:** A condition that can fail must be moved down to its own table, and not be copied. DataFusion does both in one rule. That has not been tried.
- **Test:** `a_condition_on_a_join_key_is_not_asked_of_the_other_table` in `crates/freshet/tests/e2e/postgres_source/rare_queries.rs` is marked as expected to fail.
