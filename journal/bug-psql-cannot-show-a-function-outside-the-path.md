# psql's `\sf` is refused for a function outside the search path

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** `\sf billing.total` is `0A000`.
- **Cause:** a `regproc` is held as its printed name, and the cast refuses one that the search path does not find.
- **What a fix needs:** resolving and printing the qualified name. It has not been tried.
- **Test:** `tools_can_describe_a_function_in_any_schema` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
