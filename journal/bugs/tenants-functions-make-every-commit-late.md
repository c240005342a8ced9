# Many tenants' functions made every commit late, for good

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** An independent model-run test with large catalogs.
- **How it showed:** With the same ten functions in 2,000 schemas, and no DDL, a replica stayed up to 44 s behind.
- **Cause:** Each function's look for a built-in namesake visited all its other namesakes. Commits wait during a reading of the functions, and did for as long again, and their lag called for the next.
- **Fix:** The built-in names are listed once. A reading that no commit waits for follows a rest eight times as long as the last, and commits go on within half a second of any.
- **Test:** `reading_the_functions_of_many_tenants_does_not_visit_each_ones_namesakes` in `tools/e2e/tests/e2e/postgres_source/growing_catalogs.rs`.
- **Cost:** While the stream lags, the stretch that replicas pass over around DDL of views or functions can be longer.
