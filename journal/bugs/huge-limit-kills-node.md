# A large `LIMIT` on sorted distinct rows ended the node

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** `SELECT DISTINCT a FROM t ORDER BY a LIMIT 9223372036854775807` aborted a primary or a replica, on
  ten rows. So did a `security_barrier` view, or a `WITH` query with `random()`, over such rows: we fence both with a
  limit of 2^48.
- **Cause:** DataFusion's top-k aggregation sizes its table by the limit before it reads a row, outside the memory pool.
- **Fix:** That rule is off. Groups are made as usual, in the pool, and then sorted.
- **Test:** `tools/e2e/tests/sql/report_limits.slt`, and `a_barrier_view_of_sorted_distinct_rows_is_answered` in
  `tools/e2e/tests/e2e/postgres_source/answers.rs`. Without the fix the node hung up on both.
- **Cost:** `DISTINCT`, or a lone `min` or `max`, that is sorted and limited now holds all its groups, or spills them.
  Not measured.
- **Attack:** The largest limits and offsets over `DISTINCT`, `DISTINCT ON`, groups, unions, windows and a lateral subquery
  were all answered as PostgreSQL does.
