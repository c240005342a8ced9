# After a restart, a job is read again beside new commits

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [330](330-jobs-that-resume.md): a job that has a bookmark resumes from it.

**Problem.** A decoder that restarts must read its open transactions from their first change. With one pass over the WAL, every commit waits
for that, for as long as it takes to read most of an hour's job.

| Option | Why not |
|---|---|
| Save each open transaction's state, and go on from there | An epoch aborts them in every spool, stager and store, and a spool is durable only at its commit. A replica may hold more of it than the decoder does. |
| Skim the old WAL without decoding rows | Receiving it is most of the cost. |
| Two passes at once | Chosen. |

Neither of the others was built.

**Choice.** The source position has two places and one transaction id. Transactions that began over 32 MB of WAL ago are *old*, and the id is the
latest of theirs. A second connection reads from the first place, for those up to that id. The slot's own reads from the second place, for all
later ones, and commits go ahead. When the second pass has caught up, it hands its transactions over and ends.

Positions come out of the WAL's order, which is safe: a job holds the lock of each row that it has written, so nobody else writes that row before
its commit, and that commit waits for the second pass.

Only a subtransaction's first record names its transaction. So the live pass takes an old job's current savepoint for a transaction of its own,
and may stream it. It never commits, and is aborted at the handover.

**Price.** Replicas stage the job again, and if it commits before it has been read again, all later commits wait too. So this does not bound the
delay for a job that is about to end. [The figures](244-earlier-benchmarks.md#the-physical-wal) have such a case.
