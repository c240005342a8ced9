# Files, columns and keys, with no catalog of the time

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [288](288-the-catalog-from-the-wal.md), which follows the catalog's rows in the WAL.

**Problem.** A record names a file, and has a row's bytes. Which table that is, what its columns are and which of them are its key, only
the catalog says, and we can read that only as it is now.

| Option | Why not |
|---|---|
| Replay the catalogs' records into a second server | A server of the same version beside each decoder. |
| Decode the catalogs' own rows | Their updates are logged as differences or page images, in layouts that change with each version. |
| Readings before and after, as for `pgoutput`, and a copy for what they cannot prove | Chosen. |

Neither of the others was built.

**Columns** need no guess. Within one file they are only appended, and a dropped one keeps its length and alignment, so the latest schema
reads any earlier row. A commit that changes a catalog waits for a reading, so the only rows that are too wide are those of a large
transaction that has added the column itself. Its table is copied.

We first meant a short row to stay short, and let replicas fill it in. But they forget a column's stored default once the table has been
copied, and `REPLICA IDENTITY FULL` logs old rows as they lie. So the decoder fills it in.

**Files.** A table with another file is copied. That also covers a file that came and went between two readings, whose rows were skipped
as a stranger's. With only that rule, the random jobs failed: a `TRUNCATE` between two rounds needed a copy, which waited for the next round's open
jobs, and the table refused queries meanwhile. The plan had been to follow the table's `pg_class` row through the WAL. There is a shorter proof:
if one transaction has created the file that the table is later seen to have, and has put nothing in it but rows, then those are
the table's rows. It covers new tables and small rewrites too. It fails for a load that outgrows its buffer, which is streamed before the
file's owner is known.

**Keys** were the surprise. An update is logged with no old key if the key is unchanged, and also if the table has no replica identity. A publication
makes the second kind fail, and `pgoutput` describes the identity. Here, `REPLICA IDENTITY NOTHING`, an update of the key, and `DEFAULT` again leave a
trace like that of any `ALTER`, and the old row would stay for ever.

| Rule | Outcome |
|---|---|
| Copy if the table's `pg_class` row has been written | Every `ADD COLUMN` costs a copy. |
| The same, only if such an update came near it | So it does on every busy table. |
| Count the commits that name the table as altered | Chosen. Rows before the first have the earlier identity, and those after the last have the later. |

Only updates between two such commits, or within one, cost a copy. Heap-only updates never do, since they change no indexed column.
