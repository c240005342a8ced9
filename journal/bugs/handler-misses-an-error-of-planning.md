# A handler did not run for an error that the source has in planning

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** `PERFORM FROM t WHERE id < 0 AND id = x::int` with `x = 'z'` ran the handler on the source. A replica went on.
- **Cause:** The source folds what rests on variables alone. A replica computes it only when a row needs it.
- **Fix:** Beneath a handler, a calling function's too, each such part is also computed by itself, and so is a stable operand of a condition. If one fails, the call is refused: from its sixth run the source may use a plan that folds nothing.
- **Test:** `no_handler_misses_an_error_that_the_source_has_in_planning`, and `a_callers_handler_misses_no_error_that_the_source_has_in_planning`.
- **Cost:** One more expression for each such part, beneath handlers only.
