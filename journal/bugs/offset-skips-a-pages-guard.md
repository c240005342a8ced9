# A guard was not called for rows that `OFFSET` skips, in `EXISTS`, or as a needless sort key

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `SELECT id, guard(id) FROM t ORDER BY id OFFSET 2` gave a row where the source raises. So did `EXISTS (SELECT guard()
  OFFSET 0)`, `ORDER BY id, guard(id)` and a window's key, with a `VOLATILE` or a `STABLE` function.
- **Cause:** Both executors dropped work that the answer does not need. PostgreSQL projects beneath its `Limit`, keeps the outputs of an
  `EXISTS` that `simplify_EXISTS_query` leaves alone, and computes every sort key.
- **Fix:** A query that calls a function that is not `IMMUTABLE` computes its outputs for the skipped rows, and for none beyond the page.
  Its sort keys are held. `plan/exists.rs` says which subqueries keep their outputs, and the others lose their groups and order too, which
  ends some false errors. An aggregate that may ignore its `ORDER BY` refuses such a call there.
- **Test:** The three `a_guard_…` tests in `tools/e2e/tests/e2e/postgres_source/meaning/functions/needless_calls.rs`.
- **Cost:** A late page calls its functions for all earlier rows, as on the source. A sorted page of a view with a `VOLATILE` column reads
  the whole view, as on the source.
