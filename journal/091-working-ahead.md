# Helpers that nobody waits for

- **Topic:** The primary

## The problem

Beside 40,000 small transactions a second, a job in random order ran at 52,000 rows a second at 60M rows, where the
machine was four fifths busy. Timers around each step of its statements, on a machine that was overloaded, put 17.5 s of
22.6 in looking up keys: 44 ms for 2,000 keys, on sixteen threads, which is about what one thread needs. Waiting for
compaction was 0.1 s.

[Borrowed threads](058-borrowed-threads.md) ran in lockstep with the session: all look up, then it locks, then all build,
then it writes. Each shared step ended only when its last helper did. Helpers are niced, so on a busy machine one of
fifteen has nearly always just lost its core with a row in hand. And between steps they spun: in key order a third of
their samples were in the scheduler.

## Options

| Option | Why, or why not |
|---|---|
| Helpers at full priority | The job would gain at the small transactions' cost. |
| Look up the next batch during this one | Overlaps the steps, but still waits for the slowest helper. A list of 2,000 keys is one batch anyway. |
| Build new rows before they are locked | One shared step for two, but errors and changed rows need a second path. |
| **Never wait** | A lookup or a new row has no effect, so the session can make again whatever a helper is late with. |

Only the last was built ([`ahead.rs`](../crates/sql/src/plan/ahead.rs)). Helpers fill slots, the session takes those that
are ready, in order, and locks and writes them while the helpers go on. A late helper may outlive the statement, so it owns
what it reads, and a statement that shares work copies its expressions and parameters once. That needs no scoped threads, so the
pool is now a stack of sleeping ones, which do not spin. Since no one waits for them, they are niced further.

## A view of one table

Each statement also waited until the applier had finished every commit that was durable, which under load takes a millisecond
or two. An UPDATE of invoices has no need of the last orders. So the log's head notes, under the lock that a commit
holds anyway, where each table was last written, and a statement that locks rows of one table and reads no other waits only for that.
What it sees of its table is the same as before. A job on a table that small transactions keep writing gains nothing.

We first meant to note the table where a commit stamps its rows. That is after it has its place in the log, so a replica could
have shown a commit that the next statement on the primary then missed.

## Numbers

One run each, on 32 cores with two decoders and 40,000 small transactions a second. One core may have been busy with something
else. "Before" is `24cb64b`, and "after" has the other changes of the same day too. The 2.4M rows are incompressible, in savepoints of 2,400.

| Job | Replicas on the same disk | Before, rows/s | After | Orders' p99 before, ms | After |
|---|--:|--:|--:|--:|--:|
| 2.4M rows, random order | 0 | 74,000 | 106,000 | 32 | 30 |
| | 3 | 64,000 | 77,000 | 59 | **80** |
| 2.4M rows, key order | 0 | 151,000 | 188,000 | 26 | 27 |
| 0.75M rows, 5,000 savepoints | 3 | 43,000 | 64,000 | 27 | 30 |

With three replicas [the disk is full](092-what-commits-wait-for.md), so a faster job costs the orders more. The 5,000 views
now take 0.1 s in all. At a load average of 80, with 8M rows, the helpers alone took random order from 270 statements in 16 s to 666 in 19 s.

Where there is nothing to gain, nothing was lost. 300 jobs in random order ran at 479,000 rows a second and 513 MB before, and 481,000
and 502 MB after. Four clients that read lists of 20 keys made 13,000 and 13,600 statements a second.

## What is still slow

In random order the session is now the limit. Of its 8.5 µs a row, 2.3 are its share of the lookups, 2.0 parsing, planning and the like,
1.5 writing, 1.4 building and 1.3 locking. A statement of 150 rows still takes 1.6 ms, and nearly half of that is scanning and locking them.
