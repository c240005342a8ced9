# The source's word on rollbacks is only a hint

- **Topic:** Behind PostgreSQL

**Problem.** After a reconnect, PostgreSQL may never say that a spilled savepoint was rolled back. Its own subscriber then
keeps the rows ([02](002-how-others-stream.md)).

**First plan.** At the commit, ask `pg_xact_status` about every subtransaction, and drop the aborted ones. But by then their
rows may lie in the middle of the transaction, and a cut in our stream voids only a suffix. A TRUNCATE among them would also
have sent later rows to the wrong table. Cuts in the middle would have changed spools, their checksums and every replica.

**Choice.** Ask earlier. Whenever the subtransaction changes from one row to the next, ask about the last one before going on.
A rollback is complete on the source before the next row is written, so the answer is never too early, and what is void is
always a suffix. One query serves [all that has arrived](090-two-delays-explained.md). An abort message is just another reason to ask. The question at
the commit stays, as a check, once the commit shows on the source; a mismatch there would mean a fresh copy.

**Evidence.** Ten rows, a savepoint of a million, a reconnect, one more row, the rollback and the commit, on PostgreSQL 19:
10 rows on the source and 10 on the replica. With the answers ignored, the same story with 20,000 rows leaves 20,011.

The random jobs met this bug in only 1 of 8 seeds when the answers were ignored. They now roll back more often just after a
reconnect, and meet it in 2 of 8, one of which `make test` plays.

**Price.** 32 bytes of the decoder's memory for each surviving subtransaction of an open job, and a question at the commit that
grows with their number. A million has not been tried.
