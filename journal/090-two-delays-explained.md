# Two delays explained, and three gaps closed

- **Topic:** Behind PostgreSQL

## The delays

[The outside check](083-checking-every-promise.md) twice saw a small commit wait over 2 s, on a machine at a load near 200.
Starvation was only a guess. Both came before the run's first fault, so no node was recovering, backing off or seeding.

**2.3 s on our own primary: the checker stood still too.** For 2.01 s of those 2.30, in nine gaps of 0.14 to 0.41 s, none of its
clients recorded anything on any node. Between two reads it sleeps for about 22 ms, waiting for no node, and that took 0.38, 0.41
and 0.72 s. Reads on four separate processes ended within a millisecond of each other. So the checker itself was not running,
and no wait inside a node is needed to explain it. The history cannot say whether it lacked the processor or the disk.

**4.9 s behind PostgreSQL: a weakness of ours, which starvation brought out.** Nothing stalled. PostgreSQL answered small
transactions within 0.26 s, while all three replicas fell behind in step: in 12.5 s they moved on by 7 s of its history. The decoder
logged that it waited for a core 94% of the time.

The first explanation was only half of it. With `sched_autogroup_enabled`, Linux divides the processor among *sessions*. Each of
PostgreSQL's processes starts its own, and our nodes shared one. So the same load ran for 15 s, with no faults, on six cores beside
64 busy loops, while the whole machine's load was 180 to 270. Each figure is one run.

| The decoder's session also holds | Worst lag on a first replica |
|---|--:|
| the other nodes, the checker and the loops | 7.1 s |
| the other nodes and the checker | 2.6 s |
| nothing | 0.49 s, but 2.2 s on the replica that follows it |
| all of them, with [a cheaper decoder](089-a-cheaper-sender.md) | 7.5 s |
| nothing, with the cheaper decoder | 2.4 s |
| all of them, with the fix below | **1.05 s** |

A decoder that needed 40% less of a core was no better, and failed a full run on a new seed, with 4.0 s. So it was waiting for
something. It [asks the source](031-lost-rollbacks.md) about the savepoints in each read, a read was at most 256 kB, and it read no more
until it had the answer. **A job could pass only one read in each round trip**, and on a starved machine a round trip is long.

**Fix.** Reading goes on while a question is out, up to 4 MB, and one question serves all that has gathered. Through a proxy that
adds 20 ms to the round trip, a backlog of 600,000 rows in 1,000 savepoints took 35.5 and 37.5 s before, and 13.4 and 13.5 s after. Both
seeds that had failed then passed, once each, with all their faults and at a load of over 200. Their worst lags were 0.86 and 0.59 s.

## NaN stopped every replica

| Option | Why not |
|---|---|
| Carry it as NULL | A wrong answer. |
| Carry the column as text | One row would change the meaning of every query. |
| A new kind of value | Rows, keys, arrays and each comparison would need a case. |

**Choice.** The infinities are ±10^38, which no numeric reaches, and NaN is one more. That is PostgreSQL's order, so storing, sorting
and joining are as they were. Arithmetic borrows the rules of floats. A sliding sum counts them apart, since it could not take
them out again. A number of over 38 digits still stops replication.

## Verifying against PostgreSQL

An ordinary snapshot there is no prefix of the WAL, so no replica ever shows it. That of a new slot is. So the decoder makes a
temporary slot, and remembers where the source's last 65,536 commits lie in our stream, to find the position that matches. It
sums tables with the copy's own readers. Rows now leave out NULLs at their end, or a new column would make equal rows differ.

## Can the tests fail?

22 bugs were planted, for the traps that [postgres.md](246-the-manual.md#what-the-source-may-do-and-the-test-of-each) lists and for verifying. The test meant for
each caught 19. It missed a TRUNCATE that empties only its first table, and a stream's description that leaks to other transactions;
both now have one. A copy that ignores its snapshot ends with the right rows, so only the test of verifying notices.
