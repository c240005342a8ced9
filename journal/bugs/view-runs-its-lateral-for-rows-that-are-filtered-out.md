# A view's function in `FROM` failed for rows that a report filters out

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** `22023` for rows that the query did not ask for.
- **Cause:** `guard_laterals` gives the function's input only its own query's `WHERE`.
- **Fix:** `bind/early_conditions.rs` takes a condition through projections, joins and unions, and puts it on both copies of the table.
- **Test:** `a_guard_may_stand_outside_a_view`.
- **Cost:** Such a condition is asked twice.
