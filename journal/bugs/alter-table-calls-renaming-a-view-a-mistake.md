# `ALTER TABLE … RENAME` of a view was called a mistake

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a model-run comparison with PostgreSQL.
- **How it showed:** It gave `42809`, "is not a table". PostgreSQL renames the view.
- **Cause:** The kind of the relation was checked before the operation was looked at.
- **Fix:** Only `ADD COLUMN` and `ADD PRIMARY KEY` need a table. Any other operation is `0A000`, for a view as for a table: the built-in primary renames nothing.
- **Test:** `tools/e2e/tests/sql/views.slt`.
- **Cost:** None.
