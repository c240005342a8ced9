# Group commit: the sync was not the slow part

- **Topic:** The primary

All figures are from a shared 32-core machine with a load of 16 to 30, without SQL: one thread for each session, and in each
transaction one insert and two updates of random rows among a million. They are rough.

**The first version** had one task write a group, sync it, wake its sessions and hand it to one applier. With 256 sessions
it managed only 300 to 360 syncs a second, though with one hot row, and so few sessions to wake, the same disk gave 2,500.

**The cause.** In a profile the WAL task was 87% busy, and four fifths of that was in the kernel, waking threads: about
10 µs for each. The applier was 70% busy at 70,000 transactions a second, so it was next.

| | 64 sessions | 256 sessions |
|---|---|---|
| One task wakes, one applies | 48,300/s on 1,010 syncs | 69,700/s on 300 syncs (84,600/s in another run) |
| Crews of four do both | 46,500 and 56,400/s on about 2,000 syncs | 93,000 and 96,800/s on about 1,100 syncs |

The second row was measured under the heavier load. We kept it, as much for the shorter groups as for the rate: a commit
reaches the decoder only after its sync. A few waiters, or a few commits, are still handled in place.

**Set aside.** Letting each woken session wake some others needs no extra threads. But a session that is busy with its next
pipelined statement would then delay strangers' replies.

**What is left.** Seven tenths of the processor time is in the sessions. The largest part of that is opening a cursor on
the store for each row that is locked.

Through SQL, with 128 connections and the machine's load at 55 to 70, we saw 16,000 to 27,600 transactions a second with a
skewed choice of customer, and 28,400 to 37,400 with an even one. The target of 40,000 has yet to be measured on a quiet machine.
