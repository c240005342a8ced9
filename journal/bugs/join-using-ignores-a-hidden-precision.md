# An inner `USING` join showed the wrong side of an `interval minute`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Twice in [a million random queries](../216-a-million-queries.md), a join of an `interval minute` to an `interval` showed `24:00:00` where PostgreSQL shows `1 day`, or the like.
- **Cause:** PostgreSQL shows [the side that needs no conversion](join-using-shows-the-wrong-side.md), and to drop a precision is one. A replica's types do not hold that of an interval, or of an array's elements.
- **Fix:** For intervals, and arrays of intervals, `numeric` or `char`, the merged column is `0A000` in a row whose two values look different (`hides_precision` in `query/src/bind/join.rs`). Either table's own column can still be named.
- **Test:** `a_using_join_of_a_column_with_a_hidden_precision_is_right_or_refused` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which fails without the fix.
- **Cost:** Such rows are refused even if neither column has a precision. And to group by such a merged column no longer allows the left table's column in the select list.
