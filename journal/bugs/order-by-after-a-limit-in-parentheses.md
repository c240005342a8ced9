# `(SELECT … LIMIT n) ORDER BY x` limited before it sorted

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `(SELECT id FROM scores LIMIT 3) ORDER BY id DESC` gave other rows than PostgreSQL's. So with `OFFSET` and `FETCH`.
- **Cause:** PostgreSQL merges the clauses into the inner query. `query/src/bind/query.rs` stacks them.
- **Fix:** The `ORDER BY` is handed to the query in the parentheses.
- **Test:** `an_order_after_parentheses_is_applied_before_the_limit_in_them` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`. Without
  the fix the replica gave 3, 2, 1 for 7, 6, 5.
- **Cost:** an `ORDER BY` both inside and after the parentheses is `42601`, as in PostgreSQL.
- **Attack:** Ten more forms, with `WITH`, `UNION`, `VALUES` and `DISTINCT`, gave no other rows than PostgreSQL's. A `LIMIT` both inside and
  after the parentheses is still answered, where PostgreSQL gives `42601`. Without the fix five of the test's seven queries are wrong.
