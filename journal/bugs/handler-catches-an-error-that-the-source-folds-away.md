# A handler caught an error in an operand that the source never computes

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** With `s = 'x'`, `s::int > 0 OR true` and `s::int + NULL` ran the handler. The source gives true and NULL.
- **Cause:** An error in one expression was taken for certain, but the source's planner first folds what a literal decides.
- **Fix:** An error in a query that has such a literal is in doubt, so the call is refused.
- **Test:** `no_handler_catches_an_error_that_the_source_folds_away` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** One walk of the query, after an error beneath a handler.
