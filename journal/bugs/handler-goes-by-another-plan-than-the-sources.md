# A function's handler may run where the source's planner drops the failing call, or be skipped where that evaluates it

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Beneath a handler, read a setting that may be missing into a variable first.
- **Found by:** a model-run test of the fixes.
- **How it showed:** 115 of 3,526 generated bodies that read an unset setting gave another answer than the source. The handler ran only here for a left join that the source removes, and for an operand beside a typed NULL or a NULL variable. It ran only there for `IS TRUE`, an index's subquery and `ORDER BY`.
- **Cause:** `may_drop_operand` knows only a bare `NULL`, and `Estimated` takes a left join's condition for certain and does not look into `IS TRUE`.
- **What a fix needs:** A list of the forms that are certain, and a refusal of the rest. That has not been tried.
- **Test:** `a_handler_runs_just_where_the_sources_planner_meets_the_error` in `postgres_source/meaning/functions/handlers.rs` is expected to fail.
