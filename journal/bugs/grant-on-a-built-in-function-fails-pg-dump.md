# A grant on a built-in function failed `pg_dump`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** After `GRANT EXECUTE ON FUNCTION pg_switch_wal`, the dump failed at `pg_get_function_sqlbody`.
- **Cause:** That function refused for every built-in one.
- **Fix:** It is NULL where `prosqlbody` is, and the few other bodies are mirrored.
- **Test:** `a_dump_has_grants_on_built_in_functions` in `postgres_source/dumps.rs`.
- **Cost:** None.
