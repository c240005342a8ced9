# A domain's default, a text search configuration or a table with no columns failed `pg_dump`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** Each failed the whole dump.
- **Cause:** The default was not mirrored under the relation that pg_dump gives. There was no `ts_token_type`. `SELECT *` failed for no columns.
- **Fix:** The first two answers are mirrored, and such a `*` is valid.
- **Test:** `a_dump_has_domains_defaults_text_search_and_tables_with_no_columns` in `postgres_source/dumps.rs`.
- **Cost:** The decoder also reads `pg_ts_parser`, and calls `ts_token_type`.
