# `GROUP BY (name)` took the output's name before the column's

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT date_trunc('month', placed) AS placed, count(*) FROM orders GROUP BY (placed)` grouped by the month, and PostgreSQL by
  the column.
- **Cause:** `query/src/bind/keys.rs` looks through parentheses for an output's name, and not for a column's.
- **Fix:** It looks through them for both.
- **Test:** `a_name_in_parentheses_groups_by_the_column_before_the_output` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`. Without the
  fix the replica gave two groups for three.
- **Cost:** none known.
- **Attack:** Double parentheses, a list in parentheses, `ROLLUP` and `ORDER BY (name)` were right. The test fails without the fix, as told.
