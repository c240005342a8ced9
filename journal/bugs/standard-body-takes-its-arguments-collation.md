# A function's body in the standard's form took its arguments' collation

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Six of 36,128 random answers were wrong, with seeds 7200030 and 7200031. Each passed a column with a collation of its own to a `BEGIN ATOMIC` function that compared it.
- **Cause:** Parameters took the call's collation, as they do in a quoted body. But PostgreSQL settles the collations of `RETURN` and `BEGIN ATOMIC` when the function is made.
- **Fix:** There they have the default collation. A parameter of type `name`, or of a domain with its own collation, was not tried.
- **Test:** `a_body_in_the_standards_form_takes_no_collation_from_its_arguments` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
