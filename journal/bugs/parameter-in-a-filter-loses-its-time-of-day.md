# A parameter in a `FILTER` lost its time of day

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of clients.
- **How it showed:** A filtered sum was 10, where the source had 210.
- **Cause:** A parameter is typed by its first use. Reports bound an aggregate's `FILTER`, `ORDER BY` and window before its arguments.
- **Fix:** Arguments come first. A window's definition types a parameter only if the rest of its query does not, and a short plan leaves such a query
  to a report.
- **Test:** `a_parameter_is_typed_by_the_use_that_postgres_meets_first` in `tools/e2e/tests/e2e/postgres_source/forms/parameters.rs`.
- **Cost:** A query with an untyped parameter or a string in a window's definition runs as a report.
