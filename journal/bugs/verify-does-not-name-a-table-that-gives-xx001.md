# `freshet verify` did not name a table that a replica could not read, and compared no further one there

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of upgrades.
- **How it showed:** It said only "refused: inconsistent data", so the operator could not tell which table to copy again.
- **Cause:** A node closed the link at the first error of a sum.
- **Fix:** It answers as a decoder does for a table that it cannot read. The report names the table and the reason, the replica's other tables are compared, and `verify` still fails.
- **Test:** `a_table_that_a_replica_cannot_read_is_named_and_its_other_tables_are_compared` in `tools/e2e/tests/e2e/verify.rs`.
- **Cost:** None.
