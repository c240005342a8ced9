# A select list could not begin with a column named `top`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT top FROM bands` was a syntax error, in a query that was written for another test.
- **Cause:** The parser knows `SELECT TOP 3` of other databases, whatever the dialect.
- **Fix:** `sql/src/syntax/dialect.rs` takes the word for a name.
- **Test:** `a_select_list_may_begin_with_a_column_named_top` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
- **Cost:** none known.
- **Attack:** `top` as a table's alias, as an output's name and after `ALL` was right. Without the fix the test gets `42601`.
