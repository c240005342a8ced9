# Generated columns, excluded columns and bad bytes

- **Topic:** Behind PostgreSQL

Three things that the sender does not give us as we need them.

## Generated columns

Before PostgreSQL 18 they are never sent, and virtual ones still are not. From 18, a published table with `REPLICA IDENTITY FULL`
cannot be updated unless they are, which is how our own advice once broke an application. So the decoder's publication sends
stored ones where it can. For the rest:

| Option | Verdict |
|---|---|
| Leave the column out | `SELECT *` silently differs from the source's. |
| Have the source evaluate it for each change | A round trip in the stream, and an input may be an unchanged TOASTed value that we do not have. |
| The replica computes it when it is read | **Chosen.** What it cannot compute fails only the queries that use it. |

`pg_get_expr` locks the table whose expression it prints. Every commit waits for a reading of the catalog, so one migration
would have stopped them all. The function needs only names for the columns, so it is given `information_schema.routines`,
which has 82, and the names are exchanged afterwards. On 15 and 19, `pg_locks` then shows no lock on the table.

## Excluded columns

A publication's list of columns would keep a secret off the wire too. But PostgreSQL refuses updates when such a list does not
cover the replica identity, and will not drop a listed column. So the decoder drops the values. A flag names a column, and a
rename would let it through, so a table that lacks a named column is set aside.

## Bad bytes

With `client_encoding = UTF8`, the sender fails at a byte that it cannot convert, names no table, and fails there again after
each reconnect. Now it converts nothing, and the decoder does. A crate of encodings was the obvious tool, but those follow the
web's standard, in which LATIN1 means WIN1252 and byte 0x81 is a character. The decoder asks the server for its 128 characters
instead. That leaves out the EUC encodings, where the failure is now at least not retried for ever.

A message too large to read is skipped as it arrives, but for its first 34 bytes, which name the table.
