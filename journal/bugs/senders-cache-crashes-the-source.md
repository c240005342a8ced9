# A query in the sender's session made it decode with today's catalog, and crashed the source

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** A given publication was `FOR ALL TABLES` with `publish_via_partition_root`. While the decoder was away, a table got a row and was then attached as a partition.
  At each reconnect the sender died of a segmentation fault, and the whole server restarted. No release had this.
- **Cause:** [The search for long defaults](long-default-ends-streaming.md) asked for each table's privileges, and locked some by name, before its guard. That cached their rows of `pg_class` as they are now, and
  the sender keeps its caches when it begins to decode. It took the table for a partition, and found no root in the old catalog. It could as well have left out the changes of a table that had since left a published schema or parent.
- **Fix:** The search only scans catalogs. A table is loaded, by its oid, only if it has passed the guard. If it no longer passes afterwards, the decoder takes a new sender (`source/long_defaults.rs`).
- **Test:** `nor_does_the_sender_see_any_other_table_as_it_is_by_now` in `tools/e2e/tests/e2e/postgres_source/job_delays.rs`.
- **Cost:** One more query at each connection, where there is such a table.
