# The mirror gets patches, and resumes

- **Topic:** Behind PostgreSQL

## The problem

Beside 5,000 tables and bursts of 50 migrations a second, a query of the catalog waited 6 s or failed. Each session also read
the whole mirror again, which took 12 s on a busy machine. The source's log gave the parts of a reading after one `ALTER TABLE`:

| Part | Milliseconds |
|---|--:|
| The list of catalogs, and the outline | 26 |
| A digest of each shard | 150 to 200 |
| For each changed shard, a digest of each object | 10 |
| For each changed shard, its rows and texts | 60 |

Seventeen tables a second lie in seventeen shards, so reading took 1.2 s for each second of migrations.

## Options

| Option | Verdict |
|---|---|
| Mark each changed relation, and let a query that reads only others use the old mirror | Rejected. That can be proved for `attrelid = constant`, and not for the joins by name that tools send. A new row may match anything |
| Smaller shards | Rejected. Eight tables to a shard would give 150,000 pages at 50,000 tables, and each index lists them all |
| Read again only the pages that have a changed object | No gain: 25 relations of 128 rows are half a shard |
| Keep the rows on the decoder, and cut pages anew | The partner would need them too, or each takeover would read all once more |
| Each row names its owner, and a patch replaces an owner's rows | Chosen. Replicas filter as they scan. Pages of earlier releases have no owners, and are never patched |

One or two changed shards are still read whole, so an ordinary migration leaves no patch.

The answers of `format_type` and its kin are keyed by a type and a modifier, and so have no one owner. Tagging them with each
table that uses them would have added 240 rows for a table. Those without a modifier belong to the type. Those of a built-in type
need no owner, since they never change. Only the rest are repeated for each table.

The survey's digests stay. The WAL tells which pages of a catalog have changed, but not whose a deleted row was, unless all sixty
catalogs are followed. Hashing `age(xmin)` in place of its text took 105 ms for 150, and counting the rows alone 38.

## Resuming

The shards' digests and page ids are pieces of the catalog's checkpoint. That gives them its proof of history, which they need:
a restored source gives out the same transaction ids again. Behind `pgoutput` there is no checkpoint, and each session still reads all.

## Checked

With every change forced into a patch, the 57 tests of tools, dumps, views, functions and large catalogs passed.

## Measured

One run of a quick build, on a machine that was two to three times oversubscribed, with 5,000 tables and 50 migrations a second for
two seconds in five. A reading took 0.2 to 0.6 s, and the first after a takeover 1.5 s. The slowest query of the catalog took 1.3 s
with no fault, 1.5 s across a killed decoder and 4.4 s across a paused one. None failed.

The rest was then as long as the reading, and the shards were saved every 2 s. Now the rest is cut to keep a wait within 0.7 s,
down to half a reading, and each reading is saved. A second run, four times oversubscribed, then gave 1.1 s with no fault, 1.2 to 1.7 s
across a kill, a switchover or a restart, 2.1 s across a failover and 3.4 s across a pause. The aim of 1 s has not been shown.
The survey still grows with the catalog, and is about half of a reading.

## The pages in the decoder's catalog

That catalog lists the mirror's page ids, which are random. A splice of their bytes was therefore all of them: 450 kB at 50,000
pages, and each sixth such patch had the whole catalog sent again. A patch now lists the ids that differ, under 500 bytes for twenty.
