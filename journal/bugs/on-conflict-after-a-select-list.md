# `ON CONFLICT` straight after a select list was a syntax error

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `INSERT INTO t SELECT generate_series(1, 9) ON CONFLICT DO NOTHING` was `42601` on our own primary.
- **Cause:** The parser took `ON` for the last item's alias.
- **Fix:** `sql/src/syntax/dialect.rs` ends such a list with `WHERE true`.
- **Test:** the end of `tools/e2e/tests/sql/writes.slt`.
- **Cost:** none known.
