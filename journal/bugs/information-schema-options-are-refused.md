# The information schema's options of foreign objects are refused

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients, with [`parameters`](information-schema-parameters-is-refused.md).
- **How it showed:** `column_options` and `foreign_server_options` are `0A000`.
- **Cause:** Replicas lack `pg_options_to_table`.
- **What a fix needs:** That set-returning function. It has not been tried.
- **Test:** `the_information_schema_lists_element_types_and_options` in `tools/e2e/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
