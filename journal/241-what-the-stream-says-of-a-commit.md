# What the stream says of a commit, and where later needs fit

- **Topic:** Logs and the stream

The stream told a replica how to apply a commit, and nothing more. To act as a publisher, or to resume an open job, a node
needs facts that cannot be added to old commits afterwards. So format 8 has them from the start.

## The source's commit

`Commit` and `StreamCommit` carry the source's transaction id, time and end position, from both front ends. They are a field
behind a bit of the tag, and take up no positions, so format 7's records read unchanged. Each is a difference from the last
one in its frame.

For each small commit of two rows, with 15,000 commits a second simulated. The best of 300 rounds at `opt-level` 3, on a busy
machine, where times moved by up to a half between runs:

| | Bytes | After LZ4 | Encode | Decode |
|---|--:|--:|--:|--:|
| 200 to a frame, format 7 | 135.8 | 41.4 | 12 ns | 18 ns |
| The same, format 8, built-in primary | 135.8 | 41.4 | 11 ns | 18 ns |
| The same, behind PostgreSQL | 140.4 | 45.0 | 17 ns | 29 ns |
| Alone in its frame, format 7 | 137 | 99 | 78 ns | 49 ns |
| The same, behind PostgreSQL | 155 | 107 | 129 ns | 67 ns |

So a commit under load costs 4.6 bytes, 3.6 on the wire, and about 5 ns for each encoding and 10 to 20 for each decoding.
`Located` stays at 72 bytes. The effect on a whole cluster was not measured.

Fixed fields would take 20 bytes. A record of its own before each commit would have touched less code, but doubles the
records, and a follower may resume between the two. A first decoder read the old record and then filled in the field, which
cost every commit 12 ns more, with or without a source.

The built-in primary logs none: it has no ids but its positions, and its heartbeats tell the time.

## Old keys

Adding the old key's values to each delete would double it. But a key loses only what equality ignores: a numeric's trailing
zeros, the sign of zero, a `char`'s padding, and how an interval is divided. A subscriber finds its row by equality, so
`key::decode` is enough. It costs no bytes, and works on format 7's changes too.

Two cases needed bytes:

- **A change of key** is an insert and then a delete. That delete now names the new key, as the built-in primary's always
  has, so a reader can join the pair into one update.
- **A table with no key** had only a digest. A `Decrement` now carries the old row, which about doubles such an update in the
  stream. Stores drop it. A row over 1 MB is left out, since an update's two rows must fit in one run; a publisher must look
  that one up by its digest, or refuse.

## Open transactions across an epoch

`Epoch` and `Term` list the transactions that they keep. Both need the list, because a session begins with both, and each
aborted all. Streams and appliers ask `Located::rules_out`, which heeds it. The decoder does not keep any yet. To resume a
job it will list it there, and follow with an ordinary `Cut` back to its saved place.

## What needs no field now

| Later need | How it fits |
|---|---|
| Indexes, partition bounds, a table's rights and policies, a table that is staged but not shown | Fields of `Table`, or variants of `TableState` |
| Type modifiers, column rights, new types | Fields of `Column`, and variants of `Type`. The decoder's `Attribute` has the modifier already |
| Functions, roles, the catalog as rows by object | Reserved tables, with `Format::NEW`. Ids below 65,536 are no user table's. Old streams lack the rows, so the decoder sends them at its first start |
| A job's saved place; a copy's ranges | Fields of the checkpoint's list of spools, or of the decoder's catalog; or a control file |
| Indexes and marks of segments | Files of their own, named by new fields of `SegmentName`. A new layout raises only the segment's version |
| The whole old row of a keyed table, for consumers that want it; a truncation as such | A new `Op`, which stores skip |
| More about a commit, such as its origin | A new tag |
