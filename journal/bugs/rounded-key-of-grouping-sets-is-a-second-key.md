# A cast to a column's own precision was a second key of grouping sets

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the random queries, with seed 8511.
- **How it showed:** For a column `t timestamp(0)`, `GROUP BY GROUPING SETS ((t::timestamp(0)), (t))` gave NULL for one of the two in each set. PostgreSQL gives both values.
- **Cause:** PostgreSQL drops a cast to the precision that its operand has, so the two are one key. A replica is not told a column's precision, and took them for two.
- **Fix:** Under several grouping sets, a query is refused if dropping such a cast could change which key an expression is.
- **Test:** `a_cast_that_may_be_to_a_keys_own_precision_is_no_second_key` in `postgres_source/forms/keys.rs`.
- **Cost:** A cast that really rounds is refused there too.
