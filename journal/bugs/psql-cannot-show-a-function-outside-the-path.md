# psql's `\sf` is refused for a function outside the search path

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients.
- **How it showed:** `\sf billing.total` is `0A000`.
- **Cause:** The cast took a function's name for ambiguous whenever it is printed with its schema, as one outside the search path always is.
- **Fix:** A name with a schema is taken if no other function of that schema has it. An ambiguous one is still refused.
- **Test:** `tools_can_describe_a_function_in_any_schema` in `tools/e2e/tests/e2e/postgres_source/edges.rs`.
- **Cost:** None.
