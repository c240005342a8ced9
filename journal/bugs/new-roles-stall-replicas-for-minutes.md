# Thousands of small migrations stalled replicas for minutes

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** An independent model-run test with large catalogs, as the cases `new-roles-stall-replicas-for-minutes`, `new-partitions-stall-replicas` and `a-new-table-for-each-tenant-stalls-replicas`.
- **How it showed:** The source made 20,000 roles, 5,000 partitions or 5,000 tables of one name in seconds, each in its own commit. The next commit took minutes to show.
- **Cause:** Each such commit has all roles, the whole parent or all namesakes worked out and sent again.
- **Fix:** Once the stream is two seconds late, and its definitions outweigh their WAL twice over, the decoder ends its session. The next reads the catalog once, and takes the backlog as one change. One migration still costs by the size of its list; to send only differences would need a new stored form for each.
- **Test:** The three tests that end in `taken_in_bulk`, in `tools/e2e/tests/e2e/postgres_source/growing_catalogs.rs`.
- **Cost:** As after any reconnect, replicas pass over the commits of that backlog, and the tables that were made or rewritten in it are copied.
