# Comparing migrated tables with the source

- **Topic:** Behind PostgreSQL

## The problem

[The rules for a stale sender](700-when-pgoutput-cannot-be-trusted.md) cover the ways to lose rows that somebody has found. Most of those keep the number of rows, so only a digest bounds the harm of the next one.
[The count](723-counts-in-the-background.md) cannot carry it. The decoder corrects a count for each commit that its snapshot has seen, and to correct a digest it would need the old rows.

## Options

Only the last was built, so the others have arguments and no numbers.

| Option | Why not |
|---|---|
| Replicas keep a running digest | Writes are blind. Each would need a read of the old row |
| The decoder runs `verify` against a replica | It cannot dial replicas. A replica would also have to keep every version from before the snapshot until it is told where to look |
| A new slot's snapshot, which is always a prefix of the WAL | It waits for every open transaction, also for later jobs |
| A hidden copy of each migrated table | It sends all rows to every replica, and stores them twice |
| Sum the text of the rows on the source | It sends no rows. But replicas would have to print every type just as the source does, and each slip would be a false alarm |
| **The decoder marks the matching place in the stream** | Chosen |

The snapshot need not match the whole stream, but only the commits that write this one table. The decoder takes it between two messages, so it sees all that has gone by.
The mark goes before the first commit that writes the table unseen. If a seen one writes it later, no place matches, the scan is stopped at once, and another is tried.
A replica keeps an ordinary snapshot from the mark until the source's sum comes, and sums it with the code of `verify`.

## No false alarm

- A sum is sent only if the table's id and schema have lasted until the stream has passed the end of the scan. That covers a type that is altered meanwhile, which the source prints as it is now.
- Behind a standby, a writer of which the snapshot cannot tell voids the comparison.
- A replica that lacks the mark, or still lacks rows of the table's copy, says nothing.

## No comparison is lost

Replicas store nothing of it. Instead the table stays due in the decoder's stored catalog until some replica has answered. What the sender loses, all replicas lack, so one verdict is enough.
With no answer, the pause between two scans doubles from 15 s to a day.

Under endless migrations beside overlapping jobs, those that were open across the last never have all ended. So a table is compared once those of its first uncompared migration have, and stays due for the rest.

## What it costs

The source sends each migrated table once more, and each replica reads it. A rename, a `GRANT` and a `TRUNCATE` cost nothing, and nor does a table whose copy began after those transactions.
Its one snapshot holds back `VACUUM`, and [gives way to an index build](bugs/comparison-fails-an-index-build-on-the-source.md).
Scans begin 5 s after a migration, so that one serves a whole burst. While one is under way, each commit is held against its snapshot.

## The known gaps

| A way to lose rows that was known by reading | Now |
|---|---|
| A column with a table's row type comes and goes while the decoder is down | Reproduced. The comparison finds it |
| pg_repack swaps in a file beside a job that rolls back a savepoint, and then alters that table | Reproduced. The comparison finds it |
| A bare index becomes the identity, is dropped concurrently beside a purge, and the key returns, all between two readings | Reproduced. Its only trace is that of a `GRANT`, which must cost no comparison. Only deletes are lost, so the table is counted if the decoder was away or an index has gone |
| A migration commits while the slot is being made, beside a job that later rolls back a savepoint | Reproduced: 0 of 100 rows came. The window is the whole last wait of the slot, and not milliseconds. A table whose catalog rows or listing [have an id of that time](../crates/translate/src/polling/slot_making.rs) now counts as migrated |
| Only a published but excluded table holds a type, a sender begins within its migration, and a chosen table takes the type up later | Reproduced. The comparison could find only rows that were written before it. So a table that takes up a type which was written between the slot's `catalog_xmin` and the sender's start awaits a new sender |
| Behind a standby, an orphaned savepoint's parent shows without its rows | Reproduced. Before the commit of an older transaction, the standby is now asked whether the stream's id has committed. If so, replicas wait until the stream ends or proves an orphan |

Wrong rows show until the comparison. A table that is migrated more often than it can be read stays due.
Behind a standby, a parent that has no rows but its orphan's is never sent. So later commits can show without that transaction, until the oldest open one has ended or an older one commits.
