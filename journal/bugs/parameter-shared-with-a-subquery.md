# A parameter that a subquery shares could not have two integer types beside it

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `WHERE id = $1 AND EXISTS (SELECT … WHERE other = $1)` was `42P18` if one column was `int` and the other `bigint`. PostgreSQL takes the type of the first use.
- **Cause:** A subquery has a scalar binder of its own, which began with the types as they were before the whole expression. The two lists were compared afterwards.
- **Fix:** The outer binder lends its list to whatever resolves a node, so there is only one. Both relational binders lost their comparison.
- **Test:** `a_parameter_has_the_type_of_its_first_use_though_a_subquery_shares_it` in `tools/e2e/tests/e2e/postgres_source/meaning/short_plans.rs`.
