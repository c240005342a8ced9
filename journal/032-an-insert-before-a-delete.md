# An insert that is logged before the delete that makes room for it

- **Topic:** Behind PostgreSQL

**Problem.** PostgreSQL logs a new row, and only then checks that its key is free. If it must wait, the holder can delete the old
row and commit. Streamed as it comes, the insert gets the lower position but the later commit. The store shows the highest
visible position, so the row is lost. A test makes this happen, and loses the row without what follows.

| Option | Why not |
|---|---|
| Readers and the collector look beneath every delete marker | Every replica pays, and a retired transaction has forgotten the commit that they would need. |
| Hold back each transaction's last 1,000 inserts, which is as many as COPY logs unchecked | A thousand rows of up to 16 MB have no useful bound. |
| Only detect it, and reconnect | An hour's job would be sent again for one ordinary race. |

**Choice.** Make it impossible where that is free, and detect the rest. Changes get positions when a run is closed, and a run is
closed *before* the next change is added. So a transaction's latest change never has a position, and by the time that another
follows it, the deleter's commit has been sent. That settles every statement that inserts row by row.

For COPY, the decoder keeps hashes of the last 1,024 to 2,048 keys inserted by each open transaction. If another deletes one and
commits, the session ends there, and the next receives the COPY again, above the delete. With that check off, its test loses
the row too. The store is as it was.

**Later: false alarms.** A workload with no COPY, under crashes of the source, met this reconnection, and small commits waited
2.4 s. After a reconnection the sender may never tell of a savepoint's rollback. So that savepoint's keys were still
kept when others inserted and deleted them. Now the source is asked, at the deleter's commit, whether the inserter's latest
subtransaction has aborted. That is enough, since a COPY that has been overtaken cannot have gone on to another statement. It costs
a round trip only where there would have been a reconnection. That workload has not been run again, but a test of this story
fails without the question. Our first guess, a job that dies in the crash with no abort logged, did not bring the reconnection about.
