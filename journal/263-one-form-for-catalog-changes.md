# One form for changes of the catalog

- **Topic:** Behind PostgreSQL

## The problem

The tables' state machine read the poller's queue itself, and mixed two jobs: what a change does to a table, and what must
be inferred because the change was seen only as the difference of two readings. Following the catalog's own rows in the WAL
needs the first and none of the second. And any change cloned and compared the whole catalog, which is part of why one
`ALTER` among 50,000 tables held commits back for 11 to 13 s.

## The interface

`Tables::apply` takes a `CatalogChange`: a place, and objects as they are afterwards. A table comes with its feeder's verdict
on its rows, `Kept` or `Unknown`. `Tables::advance` then ends what the stream has passed. `Tables` no longer knows of moments,
stretches or proofs. Those are in `polling`, the one feeder, which judges each table just as it hands the change over.

The three doubts that polling has about a table (a proof that fails, a copy that began amid the change, labels that may have
been swapped) were applied at three places. They are now one verdict. Where several held, a table may name another of them as
its reason, and it takes one new id where it took two.

The first sketch had a second kind of place, inside a transaction, and a verdict that rows follow in the stream. Nothing
would produce those yet, so they were left out.

## What a change costs the sequencer

It used to clone the catalog at the first edit, and later name and compare every table of both versions. Now it keeps the
earlier version of each table that is touched. A row of the replicas' catalog also depends on its table's children, and on
who else claims its name, so parents and namesakes are compared too. Finding them takes two passes over all tables, which
allocate nothing. An index of names would spare those, and is not worth keeping right while the passes below remain.
`catalog_changes.rs` holds the result against the whole catalog's definitions, over 200 random histories.

The gain was not measured. These still cost as much as the whole catalog, at each change: listing the protections, ending
transitions, encoding the catalog for its patch, cloning it into the batch, and writing its file. The last three go only when
the catalog is stored as rows by object.

## How a feeder of the WAL will fit

1. `Place` gains a variant that names a transaction. Such a change is applied at that commit, where `redefine_tables` adds
   catalog rows to a transaction today. It has no transition and no stretch, and marks the mirror only for its objects.
2. `RowsAfter` gains `Follow`: the table takes a new id, whose rows this transaction has streamed. That replaces
   `wal/new_files.rs`, and needs replicas to stage a table that does not show yet. `wal/identity.rs` goes too.
3. Until every transaction that was open at its start has ended, the decoder polls. So both feeders run in one session, and
   the second must begin from the catalog that the first has left.
4. Texts that only the server can print follow as changes of their own. `Object::AccessPaths` is one already.

## What is still outside the feeder

- Copies and mirrors are dated by the number of a reading (`Place::after_reading`). They need positions in the WAL instead.
- The translator holds the readings and the stretches itself, and asks them whether a commit may go on. With `pgoutput` it
  also looks ahead in the queue, to tell which columns a streamed row has.
- The rules that judge a table are SQL in `schemas.sql` and `obstacle.sql`. Those for access paths are in Rust, over described
  rows, but for the test of which texts are certain.
