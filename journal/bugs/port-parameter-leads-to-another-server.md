# `?port=` led to another server

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** With `?port=5433`, `source check` listed the tables of the server on 5432.
- **Cause:** The library gave 5432 to a host with no port, and added the parameter as a second port.
- **Fix:** A later value overrules an earlier one, and the lists of hosts, addresses and ports are matched as in libpq.
  See [221](../221-connecting-as-libpq-does.md).
- **Test:** `a_string_its_service_and_the_variables_lead_to_the_same_server` in
  `tools/e2e/tests/e2e/postgres_source/ways_to_connect`.
