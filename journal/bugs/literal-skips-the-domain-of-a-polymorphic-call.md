# A literal in a polymorphic call skipped its domain's precision and check

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `sum(nvl(fee, '0.125'))` over a domain of `numeric(6,2)` was 1.625, and 1.63 on the source. So it was for `lag(fee, 1, $1)`.
- **Cause:** An open literal or parameter was converted to the base type only.
- **Fix:** It is refused in the source's polymorphic functions, in the functions that put it in an array, and in `lag` unless the domain only rounds.
  A NULL is still taken, even for a domain that forbids it.
- **Test:** `a_literal_that_takes_a_domains_type_does_not_skip_its_limits`.
- **Cost:** Such calls are refused even for literals that fit.
