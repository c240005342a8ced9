# A subquery with `UNION` or `*` lost its column's name, so `ORDER BY` took another column

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT (SELECT -n AS n UNION SELECT -n) FROM items ORDER BY n` sorted by the table's `n`. Also, `ROLLUP ((n + 1) * 2)` was a syntax error.
- **Cause:** The name was taken from the text of a plain select list. And the parser takes a key's first parenthesis for a list of keys.
- **Fix:** A report takes the name from the bound subquery. Such a key gets a further pair of parentheses before it is parsed.
- **Test:** `a_subquery_has_its_columns_name_and_a_key_of_grouping_sets_may_begin_with_a_parenthesis`
  in `tools/e2e/tests/e2e/postgres_source/meaning/mod.rs`.
