# Sorted files against the memtable

- **Topic:** The store

## The question

In the spike ([13](013-the-store.md)), a job that was sorted into files and ingested staged 2.5 times as fast as one that
went through the memtable. But there no small transaction touched the job's keys, and there was only one job.

Both ways were built for the replica, in commit `d575bb3`, "replica: stage through sorted files, ingested early or at
commit, to measure against the memtable". It gathers chunks by transaction, under 32 MB for all, and sorts up to 16 MB
into a file. `--apply files-early` ingests each file at once, and `--apply files-at-commit` all of them at the commit.
Less than 1 MB goes through the memtable. The primary cannot do either: its staged versions are its locks.

## Numbers

One cluster on a quiet 32-core machine, with a replica of each kind, so all three saw the same traffic and shared a disk.
20,000 small transactions a second, reports running, every answer checked. One run each. Processor time is the whole
process's, reports and checks included; bytes are the store's. Times are in milliseconds.

| Job | Replica | Lag p99 | Worst lag | Commit to visible | Processor, s | Written, MB |
|---|---|---|---|---|---|---|
| 6M rows, key order | **memtable** | 12 | 42 | 3 | 135 | 5,921 |
| | files early | 15 | 96 | 99 | 111 | 4,290 |
| | files at commit | 1,080 | 1,340 | 1,350 | 97 | 2,792 |
| 4M, with 8,008 small writes among its keys | **memtable** | 10 | 32 | 3 | 94 | 4,685 |
| | files early | 53 | 162 | 170 | 92 | about 4,500 |
| | files at commit | 731 | 1,020 | 1,030 | 63 | about 1,800 |
| 300 jobs of 15,000 | **memtable** | 87 | 170 | 196 | 99 | 5,025 |
| | files early | 200 | 288 | 297 | 100 | 5,153 |
| | files at commit | 631 | 670 | 686 | 101 | 5,114 |

Random order was run on a shared machine at a load average of about 100, with 2M rows, 3,000 small transactions a second
and 12,059 writes among the job's keys. In the same order of replicas, the job showed after 5, 68 and 271 ms, for 49, 49
and 40 s of processor time and 2,452, about 2,800 and about 1,300 MB. Worst lag, 351, 379 and 270 ms, was the machine's.

The figures for files at commit flatter it: a run ended a second after the commit, with the merging still to do.

## Why the memtable stays

Lag is the job, and the memtable had the least in every quiet run.

- **At commit** takes a second at 4M rows, and grows with the job. That is the very thing we set out to avoid.
- **Early** saves a quarter of the bytes while the job has its keys to itself. With small writes among them it saves
  next to nothing: a file cannot sink below such a write, and if that is in the memtable, RocksDB first flushes it with
  every writer stopped.
- **Many jobs** cannot each have a sort buffer, so their chunks went through the memtable after all, only later.
- Speed is not what a replica lacks ([69](069-what-a-job-writes.md)).

There was a trap, too. An ingested file is durable at once, but the rows that say whose versions it holds, and where, are
still in the memtable. After a crash an aborted job's versions could be left unswept, and later pass for committed. So a
transaction's first file had to claim its whole table, and force a flush.
