# A replica's disk beside a standby's

- **Topic:** The store

**The problem.** [Row pages](312-row-pages.md) made segments 2.2 to 2.9 times as large, and only arithmetic said that a replica still took less disk than a standby.

Four tables of 1.5 million rows were copied from PostgreSQL 18, and left until they were folded and indexed. The source's files were
new, and so as small as they ever are. Bytes for a row:

| Table | Heap | Key | Indexes | **PostgreSQL** | Segments | Index runs | **Replica** |
|---|--:|--:|--:|--:|--:|--:|--:|
| Orders: a bigint key, four short columns, three indexes | 62 | 22 | 60 | **144** | 35 | 33 | **68** |
| Links: two bigints, one index | 44 | 31 | 18 | **93** | 26 | 8 | **34** |
| Users: texts, a token and `jsonb`, three indexes | 217 | 22 | 140 | **379** | 172 | 89 | **261** |
| Payments: four UUIDs and two numbers, three indexes | 109 | 31 | 83 | **223** | 175 | 56 | **231** |

Only the last was over. Random bytes are there once by row and once by column, and a UUID key was there a third time, in the column of keys.
Now a column whose values are the keys shares their pages. The format is as it was, since an index may name any page.

That should have saved 16 bytes, and saved 2, so **that table is still over: 230 against 223.** The likely cause is that copying [in ranges](323-ranges-in-the-store.md)
had landed meanwhile. With random keys, each row's neighbours come from other ranges, with other positions and commits. `6d5be2f0` had a fold make those alike,
which [lost rows in probes](bugs/fold-that-renumbers-copied-rows-hides-them-from-probes.md). A dictionary of them in each segment would change no version, and is untried.

Not done: leaving random columns to the row pages alone. Joins by UUID would then read whole rows. So a table of many
random columns and no index can still take more disk than on a standby.
