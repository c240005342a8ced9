# With `pgoutput`, `create_hypertable` failed for a new table

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an outside case on real processes.
- **How it showed:** It failed three seconds after `CREATE TABLE`.
- **Cause:** The decoder published the table at once, and TimescaleDB makes no hypertable of a published one.
- **Fix:** Beside TimescaleDB a new table is published from its first row. It still fails for a table that was there at the first start, or has had rows.
- **Test:** `extensions::beside_timescaledb_a_new_table_is_published_only_from_its_first_row`.
- **Cost:** Replicas refuse the table while it is empty.
