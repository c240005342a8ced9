# With `pgoutput`, `create_hypertable` fails for a table that has had rows, or was there at the first start

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Run `ALTER PUBLICATION … DROP TABLE` first, in the same transaction. Or read the physical WAL.
- **Found by:** an outside case on real processes.
- **How it showed:** It failed three seconds after `CREATE TABLE`.
- **Cause:** TimescaleDB makes no hypertable of a published table, and `pgoutput` sends no other.
- **Mended so far:** Beside TimescaleDB a new table is published from its first row.
- **What a fix needs:** For a table with rows there is none. The call is no DDL, so not even an event trigger runs before it. To hold back the empty tables
  of the first start would have replicas refuse each of those, for the sake of a call that may never come.
- **Test:** `extensions::a_published_table_can_become_a_hypertable` is expected to fail, and tries the workaround, on a stand-in.
  `beside_timescaledb_a_new_table_is_published_only_from_its_first_row` has what is mended.
- **Cost:** Replicas refuse a new table while it is empty.
