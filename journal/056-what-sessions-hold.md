# What sessions hold

- **Topic:** Memory

**Problem.** Only changes and reports had budgets. A connection cost about 80 kB of stack, 40 kB of runtime and future, and its
thread's cache, before it did anything. A list of 2,000 keys became about 2 MB of tokens, tree and plan. Each grew with the
number of clients: see [the profile](055-thousands-of-jobs.md).

**Threads.** Most of a connection's cost is its thread. Parsing on a borrowed stack would have saved only the stack, and turning
a thread's cache off takes `unsafe`. So one session for each MiB of the reports' budget has a thread, as before, and later
ones share a pool. With 3,000 connections stacks went from 239 to 24 MiB.

**Whose memory.** Shrinking the block cache as clients arrive was the plan. But RocksDB evicts only when it inserts, so that bounds
nothing at a given moment. Sessions take from the reports' pool instead, whose users can spill. A promoted replica does resize its
store in that lazy way, since it has no other.

**Waiting without deadlock.** A long statement waits for memory before it is read or parsed. Those that have the memory may wait for
a row lock whose holder is in that queue, and they cannot give a tree back. A plain timeout would fail a lock's holder whenever a
dozen long statements waited for its row. So a session in a transaction borrows from the connections' share once the queue has stood
still for 200 ms, and fails only if that too stays full for 10 s. A session outside a transaction holds no locks, and just waits.

**Measured,** one run each with default budgets (954 MiB for the primary, 732 for the replica), on a very busy machine:

| Load | Peak, MiB |
|---|---|
| 3,000 connections updating single rows | primary 353 |
| 300 COPYs of 4 MB | primary 294 |
| 50 inserts of one 15 MB row | primary 300, replica 268 |
| 300 clients reading rows of 1 MB | replica 445 |
| 300 jobs with long key lists, on a replica just promoted | 425 |
| 3,000 connections running reports | replica 916, then 877, then 603 |
| 50 clients reading rows of 15 MB | **replica 2,375** |

**The cost.** Before and after ran side by side, twice, other changes of that hour included. For 80,000 small transactions the
primary took 14.8 and 13.8 s of processor time before, and 14.6 and 13.7 after; for a job of 600,000 rows, 13.2 and 13.1 before,
and 13.6 and 13.2 after. Sessions in the shared pool were not compared with those that have a thread.

**A wrong guess.** The 916 was blamed on 61 reports running at once, and 20 gave 877. The profile showed 303 MiB of reply buffers,
which idle connections kept for their next answer. They now keep 4 kB each.

**Still over.** A stored row's size is known only once RocksDB has unpacked its block, which is too late to wait. Charging each
statement for its table's widest row would make one wide row slow all the table's small transactions. Keeping wide values apart
from their rows, with the length in the row, would let a reader wait first. Neither was built; [entry 74](074-wide-rows.md) has what was.
