# Bookmarks carry only what is new

- **Topic:** Behind PostgreSQL

This builds the option that [741](741-a-job-costs-only-its-own-tables.md) left.

## The problem

Each bookmark of a busy job had all its savepoints, and commits waited while a round was written. With no cap, the period was 64 times a round's size, and a job of over 50,000 savepoints got no bookmark.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A difference of the encoded bytes | Every round still reads and encodes all that every job has spilled |
| A chain of changes | A job of a thousand rounds needs a thousand reads to resume |
| **Blocks that are known by their digests** | Chosen. What a job spills never changes, so a state only names its blocks. No flag can be forgotten |

A bookmark carries the blocks that no earlier one has. It also takes over those of the latest bookmarks that have no more, up to 1 MB, as a binary counter carries. So a thousand rounds leave at most ten small bookmarks to read.

**The trap.** A rollback can cut out a bookmark and leave its blocks in use. So a job notes its lowest cut, and its next bookmark forgets every carrier beyond that.

Blocks do not count toward the period, since they cost the same however often rounds come.

## What a state still has

- The ids of the savepoints that are in memory. They are at most 1 MB for all jobs together. Spilling them at each bookmark would also keep them out of the catalog's checkpoint.
- The last 1,024 inserted keys, the changes that have no position yet, and the set of its tables.
- The list of the streamed transactions, in each heading.

New blocks must fit in one bookmark, of 2 MB and a share of the budget. A job that outgrows that between two rounds gets no more.
