# Spools, and what a rollback costs

- **Topic:** Logs and the stream

## The problem

A rollback 10 GB deep in a 40 GB transaction must take milliseconds, write next to nothing, give the
space back, and survive a power cut at any point. A follower may be reading the doomed range at that
moment, or may hold it from another upstream. There may be 3,000 spools, or a million savepoints in
one.

## How a subtransaction is found

- *A table from subtransaction id to offset*, as in PostgreSQL. It grows with every savepoint, rolled
  back or not, and each savepoint would have to be logged.
- **By position.** Chosen. A savepoint is a position, and the index of chunks is sorted by position, so
  it finds any subtransaction's start by binary search. A savepoint that is released costs nothing
  anywhere. Rollbacks are disjoint or nested, so a cut only ever pops entries off the end.

## How a cut is stored

- *Truncate the file.* Later chunks reuse the offsets that a follower may be reading, and freeing 30 GB
  happens inside the cut.
- *One sparse file, with holes punched.* A hole of many gigabytes holds the file's lock while appends wait.
- **Segments, and a record of the cut.** Chosen. Whole segments are deleted and the two at the edges are
  punched, by a background task, and only after the cut's own entry is synced.

The index is a file of its own, because rebuilding it from the chunks' headers would take some 20,000
cold reads for one night's job. Entries are written only after their chunks are synced, so a torn
index can lose a tail but never name missing data. No descriptor stays open between calls.

## The checksum

A cut must restore the running checksum. The primary could simply send the old value, but then a chunk
lost before the cut would be forgiven. So the checksum is a sum of one hash per change, each index entry
keeps the sum before it, and a cut reads the one chunk that it divides to add up the part that survives.
The primary's figure is then only compared. A node takes it on trust in one case: it joined
mid-transaction, and the cut reaches back before anything that it holds.

A sum does not notice changes in the wrong order. Order is guarded apart from it: every chunk names the
end of the one before, and a gap is accepted only from a chunk that starts with a cut over it.

## A cap that must not bite at the worst moment

A 20 GB spool is over any sensible `--retain` the moment it commits. Deleting it then would send a
replica that is 100 ms behind off to re-seed. So a finished spool is trimmed from its oldest end, and not
at all, for up to a minute, while a connected follower is still fetching it.
