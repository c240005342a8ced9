# A hostile administrator

- **Topic:** Behind PostgreSQL

**Problem.** The way in which Freshet follows PostgreSQL had been rebuilt, and tested only by those who built it. This is a check
from outside, with real servers of 15 and 19, on a machine so busy that no time here means much.

## What was run

- **54 sequences of DDL and odd values,** each with the decoder paused, so that it saw only the catalog before and after. Then the table
  was compared with the source's. On 15 they were repeated with the decoder running.
- **Faults under load,** four runs of three minutes, two of them after the mends. Two decoders and two replicas were killed, paused and
  wiped, and their sessions on the source ended: 124 faults, beside 84,931 transactions, 424 jobs and 358 migrations. All 20,795 answers
  were recorded and checked: sums across tables, counts of rows against each writer's counter, and that no replica went back. None was
  wrong, no statement on the source failed, and sampling every 50 ms saw none wait for a table that we had locked. All tables were equal
  at the end, and nothing was copied whole after the start.
- **Real schemas,** made while the decoder ran: Lago's `structure.sql` (139 tables), `pgbench -i` in four forms, and pg_partman 4.7 with
  retention. Every table was equal, or set aside for having no replica identity.

## What broke, and is mended

| Done on the source | Result | Mend |
|---|---|---|
| A key of all columns is dropped, rows pass through duplicates under `FULL`, and the key returns | Lost rows | The proof took "the identity is just the key's columns" for "the key was unique". It now asks whether that was `FULL` |
| A name passes between an enum's labels and then away, or among new ones (5 ways) | A wrong label | Below |
| A new column is filled, and then its enum or composite type is altered (3 ways) | Wrong values | Below |
| A `regclass` is in the key, or in a table with none, and what it names is renamed | A stale row, or `XX001` | The table is set aside |
| Two schemas swap names, and swap back | Commits of that time showed beside the other table | A table's schema now holds its namespace's `xmin` |
| The publication is renamed and back, with a write between (15) | All tables stopped for good | Any error that the sender would meet again counts as its failure, and the third brings a fresh copy |
| A change of over 1 GB | Found by reading: an endless reconnect | The same |
| 30 new columns with defaults of 600 kB | The decoder panicked | A default of over 8 kB costs a copy |
| A column is added to 1,500 partitions that have an enum of 400 labels | The decoder panicked, at a catalog file of 64 MB | The limit is 1 GB |

**Labels.** [110](110-types-from-the-source.md) knew no way to see a chain of renames from the catalog, and there is none. But it can
be ruled out: a name passes between two labels only if both of their rows are written.

| Option | Why not |
|---|---|
| Copy whenever two labels change between readings | A migration that adds two labels is common, and would copy every table that has the enum |
| Copy if the table is written meanwhile | The same, under any load |
| Read rows without the labels in doubt, so that they fail | A streamed row can arrive before we know of the doubt |
| Note which labels a transaction used, and judge at its commit | Chosen. It costs a hash lookup for each such value, which was not measured |

Labels that one statement wrote together are as `CREATE TYPE` left them, so a new column of a new enum still costs no copy.

## What is still broken

- **A partition that comes and goes between two readings** leaves no trace in its parent's catalog rows. While a replica catches up through
  that time, the parent lacks those rows. Holding every parent back after each restart would mend it, at the price of refusing them for
  the whole backlog. An event trigger would too.
- **Before 18, a stored generated column whose type has been changed** keeps its old values, cast, and a replica computes others. A copy
  does not help, since it leaves the column out. It could compare the two, and refuse the column if they differ.
- **Each table holds all the labels of its enums.** That migration of 1,500 partitions held all tables up for 17 s, and took a catalog file of 70 MB.

## Tests that their authors had changed

| Test | Verdict |
|---|---|
| `a_migration_does_not_wait_for_a_copy_which_then_goes_on` | As strict. It now waits until the copy reads that very table, and still asserts that the copy was unfinished |
| `a_row_from_before_add_column_reads_the_missing_value` | The old assertion, that a row longer than its table is an error, became false with dropped columns. Three exact values replace it. Nothing now notices a row that is too long by mistake |
| `a_table_passes_the_check_only_if_publishing_it_leaves_it_writable` | Stricter: it uses the decoder's own publication |
| The others under `postgres_source` | They follow intended changes, or add cases. `upheaval` derives its seeds anew, with the same limits |
