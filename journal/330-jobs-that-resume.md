# 330. Open jobs resume from bookmarks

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
- **The first plan put resumed jobs in the live cursor.** After a long outage, small commits would then wait for all that the job had written meanwhile. They stay in the backlog, which merely begins later.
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
