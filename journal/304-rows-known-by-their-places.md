# Rows that are known by their places

- **Topic:** Behind PostgreSQL

**Problem.** Four of eleven real schemas have tables with no replica identity, 51 in all. They were set aside until somebody ran DDL on production.

**Options.**

| | Why not |
|---|---|
| A unique index as the key, where there is one (53 of 55 tables) | The WAL logs an old key only for the replica identity. A delete says nothing but its place |
| A map from places to keys, in the decoder | As large as the table, and lost with its disk |
| **The place as a hidden key** | Chosen |

**How.** Each heap record names its page and offset, and the copy already selects `ctid`. The built-in primary has hidden keys, and an
update of a key can already take its TOASTed values from the old one (`Op::Moved`). So the store, SQL and `verify` did not change at all.

Three things make it right.

- **Places are used again,** but only after the deleter has committed or the inserter has aborted. So positions keep the order of commits.
- **A copy and the stream add up exactly.** A first worry was a chain of moves that ends, through a place that was used again, in another
  row's copied version. But transactions that a copy's snapshot sees are already left out, for the sake of tables that count equal rows.
- **Whatever moves all rows** makes a new file and logs pages, which has the table copied. So does gaining or losing an identity.

`REPLICA IDENTITY FULL` with no key stays as it was, since directories of 0.1.0 hold such rows under their digests.

**Cost.** An update is an insert and a delete. A row with an unchanged TOASTed value is written whole again by the replica's vacuum. Neither was measured.

**With `pgoutput`** there is no place to go by. `--set-replica-identity` runs the remedy that `source check` prints, with a lock timeout of
20 ms. It leaves a new table alone for two seconds, since `FULL` would outlast a primary key that comes in the next statement.

**Tests.** `wal/no_identity.rs`; `verify` there compares the hidden keys too. The random loads of `upheaval` demand such tables of the WAL.
