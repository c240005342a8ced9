# A large transaction's way to the store

- **Topic:** The primary

**The problem.** Packing and staging a batch take about as much processor time as making it, and a sync lies between them. They
must overlap with the session's work, in bounded memory, and COMMIT must have almost nothing left to wait for.

**What we chose.** A session seals a batch of 256 kB and goes on, with up to eight under way. Every throttle (memory,
compaction, the decoder) comes before the seal, so COMMIT and ROLLBACK TO wait only for batches that nothing holds back. A
cut is logged only when no batch is under way, so the applier can apply it in log order like any other record.

Without SQL, on a shared machine with a load of about 16, one transaction on 3M rows of 330 bytes:

| | Rows/s | COMMIT | Worst ROLLBACK TO | Peak resident |
|---|---|---|---|---|
| Insert | 810,000 | 2 to 4 ms | | |
| Scan, lock and update, in 250 savepoints | 330,000 to 380,000 | under 1 ms | 3 to 9 ms | 270 MB |

The session is the limit, not the pipeline. Of the update's 2.6 µs a row, the scan takes 0.6, locking 1.5 and writing 0.5.

**What failed.** A profile put a fifth of the session's time in taking overlay entries, nearly all of it on three
instructions that miss the cache. We guessed that the stager, in removing entries, was pulling those lines to its own
processor, and let a busy session remove its own. Locking took as long as before (4.4 and 4.8 s against 4.7 and 4.4 s), and
the rate fell from 375,000 and 417,000 rows/s to 364,000 and 317,000. We took it out again.

**Who is niced.** At first the whole of a batch's way ran on niced threads. But those steps take the WAL's lock and the
overlay's, and a niced thread that loses the processor while it holds one stops small commits. Now only packing and staging
are niced. We could not measure the difference: on four cores of a machine with a load of 85, small commits' p99 was 12 to
16 ms before and 10 to 23 ms after. The batch beside them went from 80,000-120,000 rows/s to 110,000-170,000.

**Thousands at once.** Open transactions share an eighth of the memory, and past that send their batches early. 3,000 threads
that each inserted 2 MB still peaked at 1.7 GB, against a budget of 768 MB. We first blamed the 256 kB that a statement could
write between two checks of the budget, and closed that gap: 1.6 GB, and twice the time (90 s), because runs got shorter.
The cause was the allocator's cache for each thread. With 230 kB in each transaction:

| jemalloc | Peak resident | Time |
|---|---|---|
| `tcache_max:4096`, as built | 1,401 MB | 9 s |
| `tcache_max:1024,tcache_nslots_small_max:20` | 1,049 MB | 13 s |
| `tcache:false` | 606 MB | 12 s |

So with thousands of busy connections the budget holds only without those caches. We kept the tighter check, since a COPY's
256 kB in each of 3,000 sessions would be the whole budget.

**Not tried.** Locking reads each row from the store a second time, just after the scan. If no one else has written the
table since the view was taken, that read could be skipped.
