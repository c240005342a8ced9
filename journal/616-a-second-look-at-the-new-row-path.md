# A second look at workers, open writers, the outrun slot and counts

- **Topic:** Behind PostgreSQL

An independent model-run test of [530](530-counting-after-cluster.md), [551](551-the-slot-outruns-an-open-transaction.md), [552](552-a-copy-beside-open-writers.md)
and [561](561-workers-on-slices.md). One thread drove four sessions of PostgreSQL 15 or 18, so the committed rows were known at each check. Every row was compared.

## What held

| Load | Runs | Kills of the decoder | Tables compared |
|---|--:|--:|--:|
| Backlogs of 8 MB behind a paused decoder: 34 types, long values, COPY, upserts, savepoints, prepared transactions and DDL. One run had 64 MB and so no workers, and one had old jobs | 6 | 27 | 793 |
| Migrations and `source recopy` beside open writers | 3 | 28 | 493, of which 329 beside writers |
| The same under a cap of 32 MB | 2 | 17 | 184 |

An excluded column's marker was in no file afterwards. That was a plain search, which does not look within compressed blocks.

**A wrong guess.** A column that is rolled back leaves its number to the next, so a worker may read one type's bytes as another's. No parser
panicked when 36 types were each followed by 25,000 damaged values of their own as `bytea`.

## What did not

- [A table with no key kept a row that `CLUSTER` had lost](bugs/rows-that-cluster-loses-stay-if-its-index-is-dropped.md).
- [A cursor no longer waited for a partition](bugs/cursor-does-not-wait-for-a-partition.md).
- Under a cap of 24 MB replicas stalled in both runs of one seed, and the one log that was kept shows the slot lost. `source recopy` had named tables that open jobs had written. By reading, such a job gets no bookmark until
  the copy ends, and the copy waits for the job. No commit then showed, as in 551 before its change. That is left.

No load had a standby as its source, a second decoder, or a crash of the source.
