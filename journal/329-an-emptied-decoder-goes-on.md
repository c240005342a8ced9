# An emptied decoder goes on from a replica

- **Topic:** Behind PostgreSQL

**Problem.** Losing the only decoder's disk cost a copy of all tables. Beside an open job of a million rows, 0.1.0's replica refused every query for 60 s, until the job had ended and the copy was whole.
Yet the replica held the same stream, and a decoder on an *old* disk could already fetch the rest from it. Two things were missing: the decoder's catalog, and a slot that is not beyond the replica.

## The catalog

| Option | Verdict |
|---|---|
| Replicas apply the patches that the stream carries for a standby decoder | They would have to understand the catalog, and hold all of it in memory. A base backup would not carry it |
| A whole catalog in the commit log now and then | Retention may have trimmed it, and a replica that began from a base backup never had it |
| Read it anew from the source | That is the catalog of now, and says nothing of table ids, states or the lineage |
| **Rows in the store: a whole version, and the patches since** | Chosen. Every snapshot and base backup has the version of its source position |

Each patch now travels twice. A whole version follows once the patches pass 64 kB and 64 bytes a table, so the cost is in proportion to the changes. The counts are in the catalog, so a new session sends no whole one.

The decoder takes only the last 128 MB of the replica's stream, and the last 64 MB of each open job, since no commit moves meanwhile. A replica that is further behind than that takes a base backup, and answers meanwhile.
From there on it is a decoder on an old disk, so no new proof of history was needed.

## The slot

Followers already pinged on the commit lane. They now send how far their last checkpoint had every commit whole, and the slot waits for the furthest of them: about half a second.
The source must not pay for a sick replica, so the wait ends after 5 s with no answer, after 30 s in any case, or at a quarter of `--max-source-wal`.

**A mistake.** A decoder took its disk for current if the slot was not beyond it, and then asked no replica what had been excluded since. A slot that waits makes that false for longer, and an existing test met it.
The decoder now also asks whenever the source shows exclusions that neither its stream nor its flags account for.

## What still costs a copy

- The slot is gone. That is also how an operator starts over, so no replica's stream is taken then.
- The disk is lost in the moment when a replica has a job's commit, but not the last of its rows. Nobody can complete that spool, and the replica may already show earlier commits of the same frame.
