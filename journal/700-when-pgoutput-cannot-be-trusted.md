# When `pgoutput` cannot be trusted

- **Topic:** Behind PostgreSQL

Model-run tests found ten ways to lose rows or values for good with `pgoutput`, nine of them with no fault. They had one root. The decoder took the catalog's word for what the sender
had sent, and PostgreSQL's sender works from caches that can be stale. A replica's balance adds up over rows that never came, and three of the losses keep the number of rows.

[`polling/doubts.rs`](../crates/translate/src/polling/doubts.rs) now has the one list of such cases. What the rules need is [stored with each table](../crates/translate/src/migrations.rs), so it outlasts a restart and a takeover.
The options below were weighed by reading PostgreSQL's source. Only the chosen ones were built.

## A job that rolls back a savepoint

| Option | Why not |
|---|---|
| Reconnect after each such rollback | Only a sender that starts past the rollback is right. One that starts before it has cold caches, and meets the bug more surely. Every open job would be sent again each time |
| Tell a block that was cut short by its last position | The rows of one `COPY` record share a position, and a block may end among them |
| Copy only the tables that the job wrote | No row of a newly published table need have come |
| **At its commit, copy what others migrated while it was open** | Chosen |

Four things narrow that, each with its proof:

- A change of columns or types does not keep rows from coming. So it counts only for a table that the job wrote.
- A surviving row that came before any rollback was decoded with the right catalog, and its lock has kept out every migration since but those of types.
- The job's own migrations do not count. They are known by the `xmin` of their catalog rows, so one that was made in a savepoint counts after all.
  That alone was too weak: a job that fills another's new column and sets it `NOT NULL` leaves only its own id there. So its rows must also have every column.
- A file that `TRUNCATE` made is unknown to a stale catalog, and fails the sender loudly. Only one that was swapped in from another table is misread in silence.

That is not narrow enough. If every job overlaps the next, and a migration of a table that they write, the table would starve, and so the decoder then [asks for whole transactions](821-whole-transactions-for-a-starving-table.md).

## A sender that begins in the middle of a migration

| Option | Why not |
|---|---|
| Confirm nothing past a migration until the transactions then open have ended | Beside constant DDL and overlapping jobs, the slot would never move |
| Suspect every sender that decodes a transaction older than the last migration | Any reconnection beside a long job would cost copies, and the sender that mends one doubt would raise the next |
| **Suspect one whose `restart_lsn` lies between a migration's beginning and its commit** | Chosen |

A migration's beginning is bounded by the ids that [each reading finds given out](../crates/postgres/src/catalog/poller/births.rs). For a short one the window is one or two readings, and the source offers a `restart_lsn` every 15 s.
The cure is a sender that starts past the ends of the transactions that were open, since it skips them without filling a cache. Waiting for `restart_lsn` to leave the window would do too, but takes 15 to 30 s.

It cannot loop on new tables, since a table's copy has waited for its writers, which closes its window. A new label opens none, and nor does a change of columns unless the row type is held.
Senders that are replaced in a row live twice as long each time, so that other tables' copies get through.

## A listing that came and went

Putting all unlisted tables in doubt at any write to `pg_publication_rel` would copy a whole database for each `ALTER PUBLICATION` of another consumer. And no reading sees a row that came and went.
Its dead entry in the index of `(prrelid, prpubid)` names both the table and the publication, and the slot's `catalog_xmin` keeps it while the decoder is away.

## `MERGE` on old minor releases

Raising the least minor release would stop decoders that work today. `REPLICA IDENTITY NOTHING` and back looks like any other write of `pg_class`, so a copy at each sign would be a copy after most DDL.
An update with no key is sent, and spoils its table. So only deletes are lost, and a count is proof enough.

## A savepoint that is streamed as a transaction

No query gives a subtransaction's parent once it has ended, and a lagging stream has many jobs that have ended on the source. So neither the latest snapshot nor a question at each commit can tell an orphan from those.
The poller does not lag, so [its snapshots are kept](../crates/translate/src/polling/orphans.rs) until the stream has passed them. One that lists a job vouches for it, and only a job shorter than a reading stays in doubt.
At first that doubt was only in memory, and a model-run test lost the rows by ending the sender during a catch-up. It is now stored with the job's tables.

## Cost

54 ordinary migrations under load, behind 15.18, cost the same copies before and after: 44 flow, and 7 copy their table.
The random run `upheaval::senders` has a job with a failing savepoint open nearly all the time, and a migration in one of seven transactions. In four minutes on each of five releases it had 12,165 commits, 171 faults and no wrong answer.
It had 1,278 copies of one table. A rollback asked for 463, and 38 senders were replaced. `d86555c7` gave a wrong answer in three of its five short runs.

## The net, and what the rules miss

More cases of this kind may exist. So each migrated table is [compared with the source](820-comparing-migrated-tables.md), and that entry lists the gaps in these rules that are known.
