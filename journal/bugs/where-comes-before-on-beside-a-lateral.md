# Beside a `LATERAL` subquery, `WHERE` was asked before `ON`

**Fixed.** It came with the guards of `LATERAL` subqueries: `f6fbb40` answered.

- **Kind:** Wrong answers
- **How it showed:** `FROM shares a CROSS JOIN LATERAL (…) l JOIN shares b ON b.id = a.id AND a.units <> 0 WHERE 100 / a.units > 30` was `22012`.
- **Cause:** To guard the subquery, the conditions of `WHERE` are put on the tables before it. Those of the `ON` arrived there later, and were asked second.
- **Fix:** If such a condition can fail, what the inner joins ask of those tables is put before it (`conditions_on` in `query/src/bind/lateral_guards.rs`).
- **Test:** `an_on_clause_guards_a_where_clause_beside_a_lateral_subquery` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which fails without the fix.
- **Cost:** Those conditions may be asked twice. Not measured.
