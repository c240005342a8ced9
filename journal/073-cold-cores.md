# A small transaction is slow because its core is cold

- **Topic:** Small transactions' speed

**Problem.** A prepared order costs a session about 100 µs of user time, and the profile is flat: no function has 4%.

All figures are from a shared 32-core virtual machine at a load of 50 to 80, with 128 connections, in microseconds of a session's
user and kernel time for each transaction. The builds ran side by side at real-time priority. Two copies of one build then differed by
up to 2%, or by 8% when each was pinned to its own cores.

**The finding.** At 10,000 a second, one build cost 68 to 79 µs pinned to two cores, and 169 to 186 µs free to use all 32. Samples
fell on 458 different pages of code, and the hottest instructions were each the first touch of some piece of memory. So more than half
of the cost is that each transaction wakes on a core that has forgotten the program. Other work on the machine makes that worse
than it would be on a quiet one. Where sessions run matters more than what they do.

**What did not pay.** None of this was kept.

| Tried | Before | After |
|---|---|---|
| One codegen unit for six of our crates. The build took 175 s instead of 67 | 175, 186 | 170, 188 |
| The same, pinned | 77, 78 | 82, 74 |
| Code on huge pages, by aligning its segment. It works only if the file was written in large pieces, and keeps 24 MB more resident | 172, 170 | 164, 163 |
| The heap on huge pages | 169, 180 | 165, 173 |
| Much larger thread caches in the allocator | 169, 180 | 163, 174 |
| At 25,000/s, all together: padding shared counters and locks, about a dozen allocations fewer, waking the log's writer outside its lock | 143, 141, 147, 154 | 143, 142, 149, 152 |

We had expected most of the last row. Flat out, two pairs of runs showed it a tenth better, and four more pairs showed nothing.

**Not built.**

- Keeping RocksDB's iterators for the rows that miss the overlay. Making and dropping them is about 5% of a session's user time, and a
  kept one needs a proof that nothing has left the overlay since it was opened.
- A cache of rows read. With keys so skewed that few rows miss, a session cost 140 µs against 159, which is about the most that one could save.
- Link-time optimisation. It would recompile every dependency and slow the link of every test, and one codegen unit gave nothing.

**Sleeps.** A session makes one `epoll_wait` and one read for each transaction. The rest is contention for mutexes: about 0.09 futex
calls and 0.13 yields.

**Recent features.** The builds before and after accounting for memory, timeouts and schemas cost 182 and 190 µs, and 193 and 197.
