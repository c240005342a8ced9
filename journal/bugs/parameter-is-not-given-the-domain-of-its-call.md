# A parameter that took a domain was rounded for only one of its uses

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** `WHERE is_allowed($1) AND paid = $1` with 1.499 found a row on the source, and none on a replica. The function takes a domain over `numeric(8, 2)`.
- **Cause:** An open parameter was settled as the domain's base type, and only the call converted it.
- **Fix:** The parameter gets the domain's length, or its precision and scale, and its value is fitted once, at Bind. The domain's constraints are still checked at the call, and a client is still told the base type.
- **Test:** `a_parameter_that_takes_a_domain_is_rounded_for_all_its_uses` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** One comparison of types for each parameter at Bind.
