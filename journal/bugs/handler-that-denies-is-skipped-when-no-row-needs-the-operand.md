# A handler that denies did not run when no row needed the operand

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** A policy's function had `NOT EXISTS (SELECT FROM banned WHERE id = uid())` and `WHEN others THEN RETURN false`. With no user set
  and nobody banned, the source denied and a replica showed the rows.
- **Cause:** The source computes a stable operand to estimate its condition. A replica did that only for built-in functions in a plain comparison of
  `WHERE`.
- **Fix:** It does so for the source's stable functions, in `ON`, `IN`, `BETWEEN` and `LIKE`, and in views and policies. If one fails, the call is
  refused.
- **Test:** `no_handler_misses_an_operand_that_the_source_estimates`.
- **Cost:** Beneath a handler, each run of a query parses its views and policies again.
