# A cast to an array of `name` or `"char"` was one to `text[]`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `'{abc}'::"char"[]` gave `{abc}` for `{a}`, and `ARRAY[true]::name[]` gave `{true}` for `{t}`.
- **Cause:** Both types are held as text, and only a cast of a single value cut it.
- **Fix:** `sql/src/scalar/bind/oids.rs` refuses an element that would be cut, or is no string.
- **Test:** `the_elements_of_an_array_of_names_are_cut_or_refused` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
- **Cost:** that refusal.
