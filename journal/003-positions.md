# One number for every change, and one format for every log

- **Topic:** Logs and the stream

## The problem

A follower must be able to resume from any upstream, in the middle of a transaction, although two
decoders cut the log into different chunks. A store must be able to take changes in any order. Both
need a name for each change that is the same on every node. These choices were made by reasoning,
before there was anything to measure.

## Positions

- *A pair: the record's LSN and the change's ordinal in it.* The first plan. It is 12 bytes in every key,
  and every comparison and range has two parts.
- *A counter of changes.* One number, but a batch must be parsed to learn where it ends.
- **The change's byte offset in the uncompressed log.** Chosen. It is one `u64`; a batch's end is its
  start plus its length; and the distance between two positions is a size that a DBA can read.

Transaction ids and table ids are positions too, so they are unique without any counter to recover,
and "began before P" is a comparison.

## Who decides that a transaction is large

The first plan let each decoder decide, so one might stream a transaction that another delivered
whole, and a follower that changed between them had to replace what it had staged. We let the primary
decide instead: what it logs early has a spool on every node, and what it logs at commit is whole on
every node. That removes the case, and makes a version's bytes the same in every store, so a replica
can be seeded from the primary's own files. It costs two small files on each node for a transaction
of a few hundred kB, which a decoder could otherwise have kept in memory.

## Compress once

The first plan compressed the WAL on its way to the decoder, which would unpack it, regroup it, and
compress it again. Now the primary packs each 256 kB *run* once, with zstd, off the session's thread.
The WAL, the link, the reorder buffer, the spools and every relay carry those same bytes, and only a
stager opens them. A decoder does next to no work per row, its budget holds compressed data, and a
follower can resume inside another decoder's chunk by dropping whole runs. The one exception is a
rollback into the middle of a run, which repacks that run.

So the WAL, the commit log and a spool are three selections from one sequence of records, and share
one frame format, one reader and one `inspect`.

## Explicit beginnings

The first plan had heartbeats list the open transactions, and a follower abort any that were missing.
With `Begin` in the commit log, and recovery logging an abort for whatever was open, a follower knows
the open set exactly, and never infers an abort from an absence. The list is still logged once a
second, only so that a decoder with an empty disk has somewhere to start.
