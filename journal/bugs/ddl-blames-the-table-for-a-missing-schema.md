# DDL in a schema that does not exist gave `42P01`, not `3F000`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `DROP TABLE`, `DROP VIEW`, `TRUNCATE` and `ALTER TABLE` of `nowhere.t` said that the table was missing. PostgreSQL names the schema.
- **Cause:** They shared the error of queries, for which `42P01` is right.
- **Fix:** When they find no table, they look for its schema. That `COPY` still gave `42P01` was [a bug of its own](copy-blames-the-table-for-a-missing-schema.md).
- **Test:** `tools/e2e/tests/sql/search_path.slt`.
- **Cost:** none.
