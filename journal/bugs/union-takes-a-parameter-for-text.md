# A `UNION` took a bare parameter for text

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of clients.
- **How it showed:** `… UNION SELECT $2` was `42804` as a report.
- **Cause:** Each arm was bound alone, which made the parameter text.
- **Fix:** `convert` types it again by the other arm.
- **Test:** `a_parameter_is_typed_by_the_use_that_postgres_meets_first` in `tools/e2e/tests/e2e/postgres_source/forms/parameters.rs`.
- **Cost:** None that was measured.
