# Peak memory at a size, and at four times that

- **Topic:** Memory

Whatever grows with the input should be counted, so four times the input should take no more memory. These are the peaks of resident memory, in MiB, that the bugs' own files record.

**They were measured at different commits,** each beside its fix, mostly once and on a busy machine. None was taken again for this table, so later changes may have moved them. Compare along a row, and not between rows.

A budget is as it was given, in MB, and a replica's includes its reports'. So 64 is 61 MiB, 160 is 152, and 256 is 244. *Flat* means that the peak grew by at most a tenth. Only the figures in bold are over their budget.

| Dimension | What grows, and n | Node | Budget | At n | At 4n | Flat | From |
|---|---|---|--:|--:|--:|---|---|
| Bytes | Chunks of one job, 100,000 | decoder | 64 | 34 | 33 | yes | [fixed](bugs/open-spools-index-grows-with-its-job.md) |
| | The same | replica | 160 | 62 | 57 | yes | [fixed](bugs/open-spools-index-grows-with-its-job.md) |
| | Rows of 16.7 MB, 8 | decoder of voters | 64 | 55 | 55 to 56 | yes | [fixed](bugs/wide-rows-exceed-decoder-memory.md) |
| | The same | replica | 160 | 101 | 100 | yes | [fixed](bugs/wide-rows-exceed-follower-memory.md) |
| | Rows of 16.7 MB inserted, 4 | decoder, `pgoutput` | 64 | **122** | **123** | yes | [open](bugs/wide-rows-exceed-postgres-decoder-memory.md) |
| | The same | decoder, `wal` | 64 | **108** | **108** | yes | [open](bugs/wide-rows-exceed-postgres-decoder-memory.md) |
| | The same, a quarter updated under `REPLICA IDENTITY FULL` | decoder of PostgreSQL | 64 | **138** | **153** | no, +11% | [open](bugs/wide-rows-exceed-postgres-decoder-memory.md) |
| | Rows of 1 MB copied, 80 | decoder of PostgreSQL | 64 | 52 | 53 | yes | [fixed](bugs/copying-wide-rows-exceeds-least-memory.md) |
| | Tables with rows of 15 MB copied, 4 | decoder, `pgoutput` | 256 | 151 | 178 | no, +18% | [fixed](bugs/wide-rows-overrun-decoder-memory.md) |
| | Updates of one row in one job, 17,500 | replica | 544 | 68 | 87 | no, +28% | [fixed](bugs/job-with-a-hot-row-exceeds-replica-memory.md) |
| | A row grown by updates, 450 MB | replica | 768 | 216 | 288 | no, +33% | [fixed](bugs/row-grown-by-updates-overruns-replica.md) |
| | A column's default, 100 kB | replica | 768 | 107 | 91 | yes | [fixed](bugs/long-default-exceeds-replica-memory.md) |
| | Rows of 300 sparse columns, 150,000 | replica | 544 | 223 | 256 | no, +15% | [fixed](bugs/sparse-columns-exceed-replica-memory.md) |
| | Rows sorted by long text, 250,000 | replica | 160 | 121 | 128 | yes | [fixed](bugs/sort-of-long-text-runs-out-of-memory.md) |
| | Rows under `first_value`, 40,000 | primary | 256 | 115 | 116 | yes | [fixed](bugs/first-value-is-copied-outside-the-budget.md) |
| | Rows in each of 10 upserts, 125,000 | primary | 256 | 110 | 117 | yes | [fixed](bugs/primary-memory-outside-the-budget.md) |
| | Long keys locked by 16 sessions, 4,000 | primary | 256 | 134 | 165 | no, +23% | [fixed](bugs/primary-memory-outside-the-budget.md) |
| | Inserts of rows of 15 MB, at first by 8 sessions | primary | 256 | 207 | 214 | yes | [fixed](bugs/primary-memory-outside-the-budget.md) |
| Columns | In 170 tables of 1,500 that all differ | decoder of PostgreSQL | 64 | 48 | 56 | no, +17% | [open](bugs/many-columns-overrun-decoder-memory.md) |
| | In 1,000 partitions of 100 | decoder of PostgreSQL | 64 | 54 | **85** | no, +57% | [open](bugs/many-columns-overrun-decoder-memory.md) |
| Subtransactions | Of one job, 375,000 | decoder, `pgoutput` | 64 | 55 | 54 | yes | [fixed](bugs/wal-savepoints-exceed-memory.md) |
| | The same | decoder, `wal` | 64 | 53 | 54 | yes | [fixed](bugs/wal-savepoints-exceed-memory.md) |
| | Savepoints, 750,000, which are refused | primary | 256 | 77 | 78 | yes | [fixed](bugs/one-session-exceeds-memory.md) |
| Open transactions | With ordinary rows, 75 | decoder, `pgoutput` | 64 | 55 | 54 | yes | [fixed](bugs/postgres-decoder-exceeds-least-memory.md) |
| | The same | decoder, `wal` | 64 | 54 | 55 | yes | [fixed](bugs/postgres-decoder-exceeds-least-memory.md) |
| | With rows of 1 MB, 75 | decoder, `pgoutput` | 256 | 75 | 76 | yes | [fixed](bugs/open-jobs-with-wide-rows-exceed-memory.md) |
| | The same | decoder, `wal` | 256 | 58 | 82 | no, +41% | [fixed](bugs/open-jobs-with-wide-rows-exceed-memory.md) |
| | With a value of 1 MB, 80 | decoder, `wal` | 256 | 78 | 111 | no, +42% | [fixed](bugs/wal-open-jobs-with-long-values.md) |
| | That insert 256 short rows, 300 | primary | 256 | 98 | 126 | no, +29% | [fixed](bugs/a-thousand-jobs-take-a-leader-over-its-budget.md) |
| | In the check from outside, 300 | primary | 256 | 198 | 241 | no, +22% | [fixed](bugs/a-thousand-jobs-take-a-leader-over-its-budget.md) |
| | That insert a query's rows, 150 | primary | 256 | 180 | 210 | no, +17% | [fixed](bugs/writes-keep-their-queries-batches.md) |
| | UPDATEs that wait for a lock, 200 | primary | 256 | 81 | 92 | no, +14% | [fixed](bugs/lock-waiters-keep-their-batches.md) |
| | INSERTs that wait for a lock, 250 | primary | 256 | 83 | 95 | no, +14% | [fixed](bugs/many-waiting-inserts-pass-the-budget.md) |
| Spools | Finished and retained, 20,000 | decoder | 256 | 52 | 52 | yes | [fixed](bugs/retained-spools-exceed-decoder-memory.md) |
| | That a replica is behind by, 20,000 | replica | 160 | 72 | 79 | yes | [fixed](bugs/lagging-replica-lists-every-spool.md) |
| Segments | Jobs whose segments overlap, 75 | replica | 768 | 271 | 274 | yes | [fixed](bugs/overlapping-segments-exceed-replica-memory.md) |
| Followers | No figure | | | | | | |
| Snapshots | Large transactions beside one snapshot, 40,000 | replica | 160 | 94 | 97 | yes | [fixed](bugs/long-report-pins-replica-memory.md) |
| | The same with long keys in 50 tables, 320 | replica | 160 | 109 | 115 | yes | [fixed](bugs/long-report-pins-replica-memory.md) |
| | The same, 1,280 | primary | 256 | 127 | 138 | yes | [fixed](bugs/long-report-pins-primary-memory.md) |
| | Cursors of one session, 1,000, which are refused | primary | 256 | 123 | 122 | yes | [fixed](bugs/one-session-exceeds-memory.md) |

## What has no figure

- **Followers.** A decoder held [276 MB with twelve replicas](bugs/wide-rows-exceed-decoder-memory.md) before that fix. Its test has three, and no peak is recorded for two numbers of them.
- **Snapshots, by their number,** on a replica or across sessions. The rows above grow the work beside one snapshot, or the cursors of one session until they are refused.
- **Columns,** on a replica or a primary. The sparse load grows its rows, and not its columns. Nor is there a pair for a decoder whose many tables are all written, which [passes the least budget](bugs/many-columns-overrun-decoder-memory.md).
- **Subtransactions and open transactions,** on a replica or a decoder of voters.
- **Segments** of one open job: [99 MiB of 160](bugs/small-segments-of-an-open-job.md), at one size only.

A row that is not flat was under its budget at 4n unless it is bold. Two sizes do not show whether it levels off.
