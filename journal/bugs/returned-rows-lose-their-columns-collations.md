# A function's rows lost their columns' collations

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `ORDER BY`, `min` and `=` were wrong for `RETURNS SETOF` a table with a collated column.
- **Cause:** A result's columns had only names and base types.
- **Fix:** Within functions every type is a `Descriptor`, with its collation, domain and limit. Parameters, variables, fields of
  rows, results and the columns of both executors carry it, and one function assigns to it.
- **Test:** `a_collation_passes_through_every_carrier`.
- **Cost:** The mirror has the collations of domains and of composite types' fields, so functions with such types get new digests
  once.
