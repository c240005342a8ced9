# Counts in the background

- **Topic:** Behind PostgreSQL

## The problem

Three losses had signs that are too common to keep readers waiting for each: a `CLUSTER` that a polled catalog shows as any rewrite or `TRUNCATE`,
a `pg_surgery` that was dropped again, and a table that format 9 copied, which had no balance. Each left wrong rows for good.

## Options

Only the last was built, so the others have arguments and no numbers.

| Option | Why not |
|---|---|
| [The count for which readers wait](530-counting-after-cluster.md) | Every load after a `TRUNCATE`, and every upgrade, would take tables from the replicas for a scan's time |
| That count, with the table left open | It is the last step of a copy in ranges, and replicas hide a table that is filling |
| Dead entries in `pg_index`, as the sign of a fleeting index | One more guess about what PostgreSQL leaves behind, and it mends only the first |
| Count every table now and then | It would scan sources on which nothing has happened |
| **A count of its own, which reopens the balance and leaves the table's state alone** | |

A table that streams does not note its small writers, so each commit is held against the one count that is under way. The decoder adds up those that the count misses, and sends the new balance at the end.
At first it wiped the balance at the start, as the other count does, and [that was wrong](bugs/interrupted-count-switches-off-the-check-for-repeated-keys.md).
A table stays due in the stored catalog until its count is kept.

Where the sign is sharp, readers still wait: a transaction that has both written and rewritten a table ran no `VACUUM FULL`.
A polled catalog names the rewriter only by the `xmin` of the table's row, which a later `GRANT` changes. So that hint only brings the wait forward, and nothing rests on it.
The first build compared that id with the writer's, and never matched: after `ROLLBACK TO` the rewrite runs in a subtransaction. Its test passed all the same, since it clustered by an
index in whose order PostgreSQL loses nothing. Any writer that is no younger is now suspect, unless a snapshot has shown the id to be a whole transaction's.

## What it costs

One connection scans one table at a time, and then rests four times as long. No table is counted twice in ten seconds, and no count begins while a large table is being copied.
Each count leaves a landmark, and has each replica count the table too. Readers of a small table wait for that, as after `REINDEX`.

In one run, a row that `794afb5a` had kept after `pg_surgery` was gone 2 s after the upgrade, and the sound table beside it was not copied.

## What is left

Wrong rows show until the count. It cannot see a table with no key, or a loss that another change makes up for. A table that is truncated more often than it can be counted stays due.
