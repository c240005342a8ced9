# A handler caught the error of a row that the source skips

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `WHERE value::int >= 18 AND lower(key) = 'age'` under `WHEN others THEN RETURN 0` gave 2 on the source, and 0 on a replica. A
  handler also caught the denial of a call that the source's plan drops.
- **Cause:** The source tries conditions in the order of their cost. Any error of class 22 was trusted, wherever in a query it arose.
- **Fix:** A query's error is in doubt unless it is shown that the source comes to it. See [730](../730-which-errors-a-handler-catches.md).
- **Test:** `no_handler_catches_the_error_of_a_row_that_the_source_skips` and `no_handler_catches_a_denial_of_what_the_sources_plan_drops`.
- **Cost:** After an error beneath a handler, the query's rows are counted once more. Some errors that the source has too are now `0A000`.
