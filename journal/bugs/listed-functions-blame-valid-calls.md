# Valid calls of listed functions were blamed as mistakes

**Fixed.**

- **Kind:** False errors and refusals
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** `gcd` of a numeric and `btrim` of a `bytea` gave `42883`, and `int4(jsonb)` gave `42846`. `'[]'::jsonb #- '{a}'` gave `22P02`, where the source gives `[]`.
- **Cause:** A known name with no overload here was taken for the caller's mistake. And PostgreSQL returns an empty document before it reads the path.
- **Fix:** Each function of PostgreSQL 18 that takes no pseudo-type was called on a replica, and the 31 valid calls that were blamed are now `0A000`. `#-`, and a `jsonb_set` that may not add, return an empty array as it is.
- **Test:** `a_valid_call_of_a_built_in_function_is_not_blamed` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** None.
