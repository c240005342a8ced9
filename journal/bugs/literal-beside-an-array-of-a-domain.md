# A literal beside an array of a domain was not rounded

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** With a domain over `numeric(5, 2)`, `costs @> '{4.999}'` was false for true, and `CASE … ELSE '{1}' END` gave `{1}` for `{1.00}`.
- **Cause:** PostgreSQL reads such a literal as an array of the domain. [The first fix](small-differences.md) saw only functions that return an array.
- **Fix:** `sql/src/scalar/bind/domains.rs` refuses it in comparisons, `IN`, `CASE` and its kin, `VALUES`, set operations and functions. NULL and `'{}'` pass.
- **Test:** `a_literal_beside_an_array_of_a_domain_is_rounded_or_refused` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
- **Cost:** that refusal, of a parameter with no type too, if the domain is over `numeric`, `char`, a time or an interval. A cast lifts it.
