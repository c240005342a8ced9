# `information_schema.parameters` is refused

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** that view is `0A000`, as are `element_types`, `column_options` and the options of foreign objects.
- **Cause:** the mirror lacks what `pg_get_function_arg_default` prints.
- **Fix:** The mirror has that function's answers for each function with a default. `element_types` is answered too. [The views of options](information-schema-options-are-refused.md) have another cause.
- **Test:** `the_information_schema_lists_parameters` in `tools/e2e/tests/e2e/postgres_source/edges.rs`.
- **Cost:** A few more rows in the mirror. Until a decoder of this release has refreshed it, a default is refused.
