# Full joins that differ from the servers, and a second reading of the last fixes

- **Topic:** SQL

## Full joins

Four statements of PostgreSQL's `join.sql` gave other rows on a replica than on its source, behind 15 to 19 ([247](247-siblings-of-the-fixes.md)).
They are two queries, each of which the script also has under `EXPLAIN`. This is one:

```sql
select * from (values (null::int), (1)) a(x) full join (values (0), (1)) b(x) on a.x = coalesce(b.x, 0)
where coalesce(a.x, coalesce(b.x, 0)) = 0
```

The unmatched row of `a` is `(NULL, NULL)`, and passes the condition. Replicas give it, and the servers did not.

**The replicas are right.** Their rows are those of PostgreSQL's own `expected/join.out`. The queries came with its commit `ecfe3a44dab` (on the branch of 18),
"Fix FULL JOIN constant propagation with non-strict operands": the planner derived `a.x = 0`, and so dropped the row.
We had taken the scripts from the heads of the branches, and the servers lacked that fix. Nothing was changed.

When a replica differs from its source on a regression script, read the expected output first.

## The second reading

- **`node/code_pages.rs`** is sound. It drops only mappings of the program's own file that are read-only and have no private page, and does nothing if it cannot tell.
- **Sending excluded columns' names again** is sound. It happens at the first commit after a start. The upgrade test took any error for the refusal, and now asks for `42703`.
- **`mistakes.rs`** is as strict as before: each of the three new files must fail, and must not print the password.
- **`formats/behind_postgres.rs`** is as strict: only its wait gained a condition, and its assertions are the same.
- **Two guarantees** had been lost from the manual in its rewriting, and are back. Both have tests: a cut-off leader stops calling itself read-write (`sim/failover.rs`),
  and waits for memory are fair (`claims_that_fit_pass_one_that_does_not_but_never_put_it_off`).
