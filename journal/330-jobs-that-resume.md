# Open jobs resume from bookmarks

- **Topic:** Behind PostgreSQL

**Problem.** With the WAL, each new session aborted the open jobs, and read them again from their start. Their commits waited for that, and so did all later ones: 2 s for a million rows, and 12 s for ten million.

## Where a job's state is kept

| Option | Verdict |
|---|---|
| None: read the WAL again, but encode no rows | Still linear in the job |
| In the catalog, which already reaches the standby and the disk | Each would cost a sync on the path of small commits, and soon a rewrite of the whole catalog |
| In a file, after a sync of the spool on both decoders | A new protocol between decoders, and nothing for one that has lost its disk |
| As rows in the job's spool | Replicas would stage them |
| **As a record of its own in the job's spool** | Chosen. Whoever has it has the rows before it. Nothing waits, and a rollback voids it like a row |

The state is the reader's and the translator's own structs, so a field that is added later is carried unless somebody says otherwise. Only the release that wrote it reads it.
The slot still holds each job's WAL from its start. Letting go of that would spare the source, but then a lost bookmark would cost a copy, where now it costs only time.

## What could have gone wrong

- **A replica may have had a deeper cut than our spool shows,** since the bulk lane runs ahead of every sync. Waiting until the WAL has been read again would mean buffering it. Instead the source is asked which savepoints have aborted, and the first cut goes that deep.
  For the same reason only a bookmark of the last term counts, and each resumed job gets a new one at once.
- **A delete can overtake a `COPY`,** and the cure was a new session. So a bookmark has the keys that are watched, and that reconnect aborts the jobs.
- **A shutdown checkpoint before the bookmark,** read again for another transaction's sake, would have ended the job.
- **A wrong guess.** Resumed jobs stay in the backlog's cursor, so that small commits would not wait for what a job wrote during the outage. But that cursor now catches up in 40 ms, and the two become one.
  So small commits do wait for those rows, where before they passed them by. Holding the backlog until the live cursor is current would move that wait to the job's commit. That was not tried.
- **A new session polls the catalog,** and would not check rows that were sent under an uncommitted `ALTER TABLE`. Such a job gets no bookmark. `TRUNCATE` and load does.

## Limits

A job is read from its start if the server has restarted (only a prepared one, or one seen through a standby, outlasts that), if the decoder's flags have changed, if it has written a table that awaits a copy,
or if its state is over 2 MB, which is about 80,000 savepoints. An old small transaction that is still open has the WAL read from its own start too, though the job's rows are then skipped.

An idle job's bookmark is repeated for every 32 MB of WAL, and takes up to 270 kB before compression.

## Measured

A job of a million rows of 200 bytes beside 1,000 small transactions a second, behind PostgreSQL 18. Each figure is one run on a crowded machine, and the new build was only partly optimised. All answers were right.
Seconds until the replica was fresh after the fault's end, and after the job's commit:

| Fault | 0.1.0 | Now | Now, midway through the job |
|---|--:|--:|--:|
| A takeover | 0.3; 2.0 | 0.2; 0.1 | 0.4; 0.1 |
| The decoder is away for 5 s | 0.6; 2.0 | 1.0; 0.2 | 2.8; 0.2 |
| Its disk is lost | over 60, with refusals and a copy | 2.3; 0.1 | 4.0; 0.1 |

With two million rows and twice the rate, at a load of 130 on 32 cores, a takeover took 0.3 and 0.3 s. A disk that was lost midway took **8.6** and 0.1 s, and in another run 6.0 and 0.3, against a target of 5.
In the second, 1.5 s went to waiting for every replica to call, 0.7 to fetching the stream, and the rest to catching up with the job. Ten million rows were not run.
With `pgoutput` and half a million rows, a takeover took 2.4 and 2.1 s, and a lost disk 4.4 and 2.1 s. None of these refused a query or copied anything.
