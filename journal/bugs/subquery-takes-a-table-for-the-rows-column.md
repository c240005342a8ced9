# A write's subquery took an inner table for the written row's column of the same name

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `UPDATE orders SET receipt = (SELECT jsonb_build_object('region', region) FROM region …)` stored
  the inner table's whole row, where PostgreSQL stores `orders.region`.
- **Cause:** the subquery was bound without the outer row, and refused only if a name was then not found.
- **Fix:** it is described with the names of the columns around it. One of those hides a table's or a function's whole row, and is
  refused like any other use of the written row.
- **Test:** `a_writes_subquery_does_not_take_a_table_for_the_column_of_the_same_name` in
  `tools/e2e/tests/e2e/own_sql.rs`, which failed without the fix.
- **Cost:** the statement is `0A000`.
- **Attack:** 22 forms against PostgreSQL, in `UPDATE`, `DELETE`, upserts, `RETURNING` and `FOR UPDATE`. Each agreed or was `0A000`.
