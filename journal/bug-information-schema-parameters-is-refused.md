# `information_schema.parameters` is refused

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** that view is `0A000`, as are `element_types`, `column_options` and the options of foreign objects.
- **Cause:** the mirror lacks what `pg_get_function_arg_default` prints.
- **What a fix needs:** mirroring that function's answers. It has not been tried.
- **Test:** `tools_can_describe_a_function_in_any_schema` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
