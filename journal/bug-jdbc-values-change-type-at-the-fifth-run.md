# JDBC's values of opaque types became strings once it described a statement

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** `hstore`, `bit(1)` and `macaddr[]` gave a `Map`, a `Boolean` and an `Array` four times, and then strings.
- **Cause:** A described statement called such columns `text`, since a driver may yet ask for them in binary.
- **Fix:** JDBC never does, so it is told the true types. It is known by its name, or by the three settings that it always sends
  at the start. Binary forms were rejected: they would mend only some types, and change what asyncpg's and tokio-postgres's
  programs get.
- **Test:** `a_described_statement_gives_a_driver_that_reads_text_the_sources_types`, in
  [postgres_source/drivers/pools.rs](../crates/freshet/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** Behind a pooler, JDBC with another `ApplicationName` is not recognized. A driver that is taken for JDBC and asks for
  binary gets `0A000`.
