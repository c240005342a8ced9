# A backup failed under the node's `--statement-timeout`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Every backup failed once one table took longer than that to read.
- **Cause:** The backup did not lift the limit, as pg_dump does.
- **Fix:** It lifts that, and the limits on transactions.
- **Test:** `the_nodes_statement_timeout_does_not_apply` in `backup.rs`.
- **Cost:** None.
