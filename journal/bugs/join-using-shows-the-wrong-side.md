# An inner `USING` or `NATURAL` join showed the wrong side's value

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Values that are equal but look different were shown in the other table's form, such as `ANN@x.com` for `ann@x.com`.
- **Cause:** `query/src/bind/join.rs` always took the left value. PostgreSQL takes the side that needs no conversion. A domain needs one
  too, and a replica knew only its base type.
- **Fix:** A column's definition says how it was `Declared`. Views, subqueries, `CASE`, `coalesce`, set operations and windows pass that on as PostgreSQL
  does. It is not followed through arrays: there the column is refused if its two values look different (`query/src/functions/alike.rs`).
- **Test:** `a_using_join_shows_the_side_that_needs_no_conversion` and `a_using_join_knows_a_domain_through_views_subqueries_and_expressions` in
  `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`. Both failed without the fix.
- **Cost:** a field in each column's definition, in format 6. The refusal of plain `numeric` and `float8` is gone.
- **Attack:** The first fix always showed the right side, which was wrong for a domain where the old answer was right
  (`a_using_join_does_not_show_a_domain_on_the_right_for_another_type_on_the_left`, which gave 1.0 for 1).
