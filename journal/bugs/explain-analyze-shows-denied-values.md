# `EXPLAIN ANALYZE` showed values that a view hides

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights and row security.
- **How it showed:** The plan of a granted view held the largest pay in a table that the role could not read.
- **Cause:** After a run, DataFusion's plan has the results of scalar subqueries. It was withheld only under a policy.
- **Fix:** It is withheld whenever a view or a bound body uses a table or a function that the user could not use directly.
- **Test:** `no_plan_shows_a_hidden_value`.
- **Cost:** Such a user gets a plan of one line, and `0A000` with `ANALYZE`. A report looks up each table beneath a view once
  more, unless its user is a superuser.
