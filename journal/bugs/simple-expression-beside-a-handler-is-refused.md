# In a block with a handler, a cast that an expression never reached was refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of errors in planning](handler-misses-an-error-of-planning.md), which brought it.
- **How it showed:** `RETURN coalesce(y, f(x), x::int::text)` was `0A000` for an `x` that is no number. The source and `794afb5a` give `y`.
- **Cause:** Every fragment had its parts computed beforehand. PL/pgSQL plans an expression with no table and no subquery without its variables' values.
- **Fix:** Such an expression has no folded parts.
- **Test:** `a_simple_expression_beside_a_handler_computes_only_what_it_reaches`.
- **Cost:** None.
