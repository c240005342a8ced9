# A join's condition did not guard its subqueries

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `JOIN LATERAL (SELECT 100 / units) a ON units <> 0` failed with `22012`. So did `LEFT JOIN b ON … AND b.units <> 0 AND (SELECT 100 / b.units) > 20`.
- **Cause:** The subquery was computed for every row of its side, before the join.
- **Fix:** In `query/src/bind/join.rs`, the parts of `ON` that use only that side are its guards.
- **Test:** `a_joins_condition_guards_its_subqueries` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
- **Cost:** those parts are asked twice, and of rows that find no partner.
