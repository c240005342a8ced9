# A load that looks like an application

- **Topic:** Testing

## The problem

The Tidewater night has three narrow tables with integer keys, and its reports read ranges of keys. Freshet wins it, and it hides all that a
physical standby does better: secondary indexes, joins by key, partitions, `jsonb`, and a large catalog that keeps changing. Work on those needs a
meter that has them all at once, that a standby can run too, and that cannot be passed with wrong or stale answers.

## Checking an answer while the rows change

| Option | Verdict |
|---|---|
| Ask the source the same query | Its snapshot is another, and the source would carry the replica's whole read load |
| Read the heartbeat in the same statement, and keep a history by heartbeat | Every short query becomes a join, so no engine would run the query that we mean to measure |
| Check only columns that never change | A replica that dropped every update would pass |
| **Make each row a function of its key and revision, and bound the revision** | Chosen |

The lower bound is the last revision that was acknowledged before the newest heartbeat that this replica has shown was *sent*. The upper bound is the last
that has been sent. One write of a key is in flight at a time, so the client knows each revision beforehand and a transaction is one pipeline.

The data is defined once, in Rust, and loaded by COPY. The first plan made rows with SQL expressions, which would have needed each definition twice.

Reports are checked against a control query at the same snapshot: an order, its payment, its event and its account's totals commit together. That would
not catch a replica that lost whole transactions, but the short queries' lower bound does, and in the end every table is compared with the source's.

## What it counts

- Writes and short queries are open loops. A short query that has found no connection within a second is dropped, and counted. Without that, a slow replica's queue would
  grow for ever, and its latency would only say how long the run was.
- Latency by kind runs from when a query was sent, so that one slow kind does not hide the others. The overall figure runs from when it was due.
- Jobs go by invoice number, which is random order for a UUID key. One savepoint in ten is rolled back.
- Processor time is outside the program, in `scripts/application.sh`, since it needs the servers' process ids.

Tokio's timer has a grain of 1 ms, which adds about a millisecond to every figure that runs from when something was due, for either system.
