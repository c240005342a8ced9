# Under another `ApplicationName`, JDBC's values of opaque types become strings once it describes a statement

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Leave `ApplicationName` at its default.
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** `hstore`, `bit(1)` and `macaddr[]` gave a `Map`, a `Boolean` and an `Array` four times, and then strings.
- **Cause:** A described statement calls such columns `text`, since a driver may yet ask for them in binary. JDBC never does, so a
  session that goes by its default name is now told the true types.
- **What a fix needs:** Binary forms of those types, which would change what asyncpg's and tokio-postgres's programs get. Knowing
  JDBC by its first settings [mistook other drivers](asyncpg-with-three-settings-is-taken-for-jdbc.md).
- **Test:** `a_described_statement_gives_a_driver_that_reads_text_the_sources_types`, in
  [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
