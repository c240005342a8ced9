# A cursor on a parent does not wait for a partition that is being copied

**Fixed** in part. What is left [has no test](../../docs/known-issues.md#without-a-test).

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of [reports that prune](../552-a-copy-beside-open-writers.md#pruning), which brought the part that is fixed.
- **How it showed:** While a partition was being copied, `DECLARE` of a report on its parent succeeded, and `FETCH` failed at once with `55006`. Under REPEATABLE READ, a first statement that was prepared failed at once with `40001`. Both used to wait.
- **Cause:** A report asks for its partitions when it plans its scans. These two keep the snapshot of an earlier step, and cannot start again on another.
- **Fix:** Both ask for all partitions as they are prepared.
- **What is left:** Two older forms, which format 9's release has too. A cursor for a short query, such as `SELECT * FROM parent WHERE day = 2`, fails at `FETCH` with `55006`. And under REPEATABLE READ, an unnamed first statement with no parameters fails with `40001` on any table that is being copied. By reading, `parse_by_template` has by then marked the snapshot as used.
- **Test:** `partitions::a_query_that_prunes_a_partition_does_not_wait_for_its_copy`.
- **Cost:** Those two wait even for a partition that they would prune, as before.
