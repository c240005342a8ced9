# Stored values that can grow, and reading format 7

- **Topic:** Logs and the stream

## The problem

Format 7 is released, so its directories must open whole from now on. It stored every struct with `postcard`, by position,
under one version for all files. One new field in `Table` made every directory unreadable, and the work ahead adds many:
indexes, partition bounds, functions, rights.

Old bytes cannot all be rewritten. A catalog row travels inside a change; a transaction's checksum covers its changes, and
every later position is an offset past them. So any build can be handed a format 7 row at any time, by a spool or by a peer.

## The encoding

One table of 20 columns, the best of 300 rounds in a small program built at `opt-level` 3, on a machine that was busy with other work.
Times moved by a third between runs, so trust the ratios only.

| Encoding | Bytes | Encode | Decode | A struct may |
|---|--:|--:|--:|---|
| `postcard`, as in format 7 | 501 | 0.5 µs | 1.1 µs | not change |
| **MessagePack, structs as arrays** | 819 | 0.8 µs | 2.8 µs | gain fields at its end |
| MessagePack, with field names | 2,424 | 2.7 µs | 5.0 µs | change in any way |
| JSON | 3,505 | 3.3 µs | 7.9 µs | change in any way |
| A format 7 row, through its migration | 501 | | 9.5 µs | |

Arrays won. Names would be easier to live with, but the decoder writes its whole catalog at each change, and that already
limits it at 50,000 tables. Arrays also fail in the safe direction: a build that meets one more element refuses the value,
where with names it would skip, say, a column's rights. Not built: a version and a frozen struct for each new field, which is
what made the problem; and a tail of extensions after the `postcard` bytes, which cannot reach a struct inside a list.

A value begins `80 00` and its own version. That is a zero as an overlong varint, which `postcard` never writes, and every
format 7 value begins with a varint or a tag. So no row needs to know its file's version.

Hot or bulky things stay positional, each under a version of its own: a segment's index, a spool's index entries, and the
store's system rows but for segments' names. Messages stay positional too, since versions never talk to each other.

## The migration

`types/format/v7.rs` has frozen copies of the old structs and no conversion code. An old value is read into its frozen
struct, written as MessagePack *with names*, and read from that into the present type. A field that is added later gets its
default with no edit there. It runs at each read of an old value; definitions are cached, so the 9.5 µs is rarely paid.

Starting a node rewrites only the envelopes of the control files that a role reads first, each by one rename. The old build
then says "has format version 8" before it touches anything. There is no half-upgraded state for a crash to leave.

Rewriting everything at the first start was the first idea. It would remove none of the code, because of the spools, and it
would add a long step that needs free disk.

## Two traps

- **Catalog patches.** The stream carries splices of the catalog's *bytes*. A decoder that is behind at the upgrade takes old
  patches from its partner or a replica. The first plan let those fail their checksum, as an oversized patch does. But the
  decoder then empties itself, and if the source of the patch was a replica, that means a copy of all tables. So for an old
  patch the catalog is turned back into its old bytes, by the same frozen structs. This works only while the present
  catalog has all the old fields. Whoever replaces the catalog must keep the old bytes until the first new epoch, and
  `the_patches_in_a_samples_log_add_up_to_its_catalog` will say so.
- **Packed columns** were compared by their bytes. After an upgrade the same columns have other bytes, so every table would
  have looked altered. They are now unpacked and compared when the bytes differ.
