# 334: Row security

- **Topic:** Security

**The problem.** Tables with row security were set aside: 34 of 45 in a Supabase schema. The only way out showed every row to everybody.

**The text of a policy** can be printed only by the server, which locks the table for it, so no commit may wait for that. Views have the same trouble. A table's
policies are therefore listed as one more view: a digest in the stream, the text in the mirror, and a check that no name changed while it was printed. The mirror's
answers of `pg_get_expr` were there already, but nothing says which names they were printed under.

**Reports** had two kinds of barrier, and neither would do.

- A fence lets through what `can_fail` calls harmless. That includes arithmetic on `numeric`, which can overflow here, and so tell of a hidden value. Fences are also
  taken out before the physical plan is made.
- The limit above a `security_barrier` view lets nothing through, so a condition on the key would not narrow the scan.

A policy gets a limit with a number of its own, and one rule moves plain comparisons of stored columns beneath it. Any later rule is safe without knowing of it.
The price is that a join's keys do not narrow the scan of a guarded table.

**Short queries** make the table a leakproof subquery. That alone loses `ORDER BY … LIMIT` by an index. An error in a short plan never reaches the client, since the
query starts again as a report, so merging always looked safe. It is not: the time that this takes would answer any question about a hidden row. So the barrier is lifted
only where all conditions merely compare columns.

**`EXPLAIN ANALYZE` is refused** under a policy. A scan's count of rows says whether a hidden key exists. PostgreSQL shows that count. A report's plain plan is withheld too, since the order of its joins follows from samples of all rows.

**Upgrades.** 0.1.0 promised that such rows reach no node's disk, and operators may have placed replicas by that. A stream remembers which rule it was begun under, and
keeps the old one until `--lift row-security`. Refusing to start was the other choice, but every old stream has that protection, whether or not it ever had such a table.

**A login that is no role** is denied any table that shares rows with a guarded one: its partitions, and also a parent that has no policy itself.

**`current_setting(name, true)`** was an error for any setting that the session lacked, since `postgresql.conf` may set a name that no catalog lists. Policies need
the NULL. The decoder now tries the names that policies, functions and views ask for, and those in the server's files if it may read them. Replicas refuse the ones that
have a value there. What is left: a name that only a client's query uses, set in files that the decoder may not read, gives NULL.

**Random queries.** `freshet-differential run --rights` changes roles, grants and policies after every 125 queries. Behind PostgreSQL 15, seeds 1 to 3 with `pgoutput` and 4 to 6
with the WAL, in the plain and the nested schedule:

| The source | The replica |
|---|---|
| answered 32,723 | answered 31,236 alike, refused 1,487, and got none wrong |
| denied 3,715 | answered none of those |

The first policies were so strict that most answers were empty, which tried little. In the nested schedule half still are, so its test asks for rows in only a third.
Some of the refusals are `42501`. PostgreSQL 15 checks no grant in a subquery that its plan drops, as when the other side of a join is provably empty. A replica does.
