# `json_agg` of an outer query's whole row was aggregated in the subquery

**Fixed.** It is in 0.1.0.

- **Kind:** Wrong answers
- **How it showed:** `SELECT (SELECT json_agg(a) FROM b WHERE b.k = 2) FROM a` gave a row for each row of `a`. PostgreSQL gives one, since an aggregate of only outer columns belongs to the outer query.
- **Cause:** Reports refuse such aggregates, but the branch for whole rows returned before that check.
- **Fix:** It makes the same check.
- **Test:** `an_outer_querys_whole_row_is_not_aggregated_in_the_subquery` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`. The query above was seen to be wrong on `1c593c10`.
