# Replicas learn the source's indexes and partition bounds

- **Topic:** Indexes

## The problem

A replica that is to keep the source's indexes, or to prune partitions, must know them at each commit. With 10,000
partitions a read of one key took as long as reading all. The mirror has these definitions, but only as text, and not in
commit order. Three things may not happen: a copy, a query that waits, or a commit that waits for a lock on the source.

## Beside the schema, not in it

The first idea was two more fields in `TableSchema`. But any difference there starts a transition, so `CREATE INDEX` would
have made queries of its table wait, and the first start after an upgrade would have put every table in one. So they are
`AccessPaths`, a part of their own in the decoder's catalog, which only the poller reads. A first copy and an upgraded
directory both begin with none, and gain them from the first reading. That is one path for both.

A change is known only to lie between two readings. So, as with overrides, replicas get what is true of both readings when
the stream enters that stretch, and the rest when it leaves it. A unique index is thus withdrawn before a duplicate can
show, and is not announced while one still does. An index is known by its oid, so a rename does not withdraw it. A table's
bounds go and come together. A change of these alone does not mark the mirror as out of date, so catalog queries do not wait.

A parent carries the bounds of all its partitions, so that pruning need not open 10,000 definitions.

## Texts

`pg_get_indexdef`, and `pg_get_expr` with a table, wait behind an open `ALTER`. They also print the names of the moment,
whatever the snapshot, and fail on an object that has since been dropped.

- Columns, order, collations and operator classes need no printing. They are read from the catalog's rows, under the snapshot.
- Expressions are printed over a stand-in view, as those of generated columns already were, and the names of columns are
  then exchanged. The stand-in has 82 columns, so an expression over a later column is left out.
- A bound has no columns, and `pg_get_expr(relpartbound, 0)` locks nothing. Its constants are parsed as the key's type,
  once the stored tree has shown that they are of that type.
- Nothing is printed that names an object which a user could rename or drop. So an index is left out if it calls a user's or
  an extension's function, or has a constant of an enum or a domain. So are the bounds of such a type. An enum's label might
  have been swapped after the snapshot, and the bound would then be wrong. Reading the constants from the stored tree
  would bring enums back, and is the next thing to do here.
- A bound of `NaN` as a float is left out, since it differs from itself and would count as a change at every reading.

`indisunique` was at first taken at its word. But a deferrable constraint is checked by a trigger, and a session under
`session_replication_role = replica` commits duplicates past it. So, as in PostgreSQL's planner, such an index is not unique.

Nothing is kept that mentions an excluded column, not even in `INCLUDE`, since an index's name usually tells its columns.
A table has no bounds if any partition beneath it excludes a column of the key. The decoder's catalog travels in the
stream, so this is judged before anything enters it.

## The cost of noticing

Most changes of an index write `pg_class`, which the fingerprint had already. Becoming valid or invalid does not, so it now
also sums the invalid indexes. With 5,000 tables of three indexes each, on PostgreSQL 18 and a machine that was busy with other work:

| Fingerprint, in turns | Best, ms | Median, ms |
|---|--:|--:|
| Before, 21 runs | 50 | 74 |
| **With the chosen tables' invalid indexes** | 57 | 78 |
| Before, 41 runs | 46 | 77 |
| With all invalid indexes | 50 | 85 |

Either costs about a tenth more. The second was expected to be cheaper, and is not measurably so. The first was kept, since
it ignores tables that are not followed. Only the tables whose digest has changed are then described: 10 ms for one, which is
mostly planning, and 89 ms for 250 that have a partial index each.

## Memory, and a guess that was wrong

With `--read wal`, 64 MB and 120 tables of 1,500 columns, the decoder's peak has little room, and the test of that
(`budgets::so_does_one_that_reads_their_rows_from_the_wal`) failed once. The guess was that the first reading, which brings
the access paths, has every definition sent a second time. So the first copy was made to read them itself, in the commit
"Read access paths with the first copy". That did not lower the peak, and was taken back. The cause is not known.

These are builds partly at `opt-level` 1, on a busy machine. They differ by other changes too, and the peak includes the program's own pages.

| Build | Runs | Peak, MB | Failed |
|---|--:|--:|--:|
| Two without access paths | 11 | 56 to 64 | 0 |
| With them, and the change of [263](263-one-form-for-catalog-changes.md) | 5 | 61 to 66 | 1 |
| With them read by the copy | 7 | 61 to 69 | 2 |
