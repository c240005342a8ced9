# Gaps between keys, and what else a small transaction costs

- **Topic:** Small transactions' speed

**The problem.** 32 cores made 108,000 small transactions a second with three replicas, and we wanted 150,000. Pipelined, each cost
about 65 µs on the primary, 6.5 on each of two decoders and 17 on each replica: 130 in all, or 20 busy threads at the rate we wanted.

| Where, by a profile | µs | Done about it |
|---|--:|---|
| Sessions: looking in the store for an order's new key | 9 | Gaps, below |
| The rest of a session | 27 | Nothing: no function has over 7% of it |
| Inserting three versions in a memtable, on each of four stores | 8 to 13 | Nothing. It is cache misses in RocksDB's skip list, and batches are sorted already |
| A decoder's syncs, and preparing files for them | 3 | [Gone](189-three-voters-latency.md) |
| Flushes and compactions, on each store | 3 to 4 | Nothing |

**Gaps.** A table had [a frontier](054-small-transactions.md), above which an insert needs no look at the store. That serves one ascending
key. But orders are often numbered by branch, tenant or day, and then every branch but the last is below the frontier. So the primary
now remembers any range in which the store has nothing, and the frontier is just the last of them. A gap is found by one seek after every 32nd
miss, so keys in random order pay for one seek in 32 more. The argument that it is safe is the frontier's: a row is outside every gap before it
leaves the overlay.

**The applier's own thread** took 4.6 µs of each transaction, and then waited for the slowest of three workers. That is too near the 6.7 µs that
150,000 a second allow. It now has eight shares, and another thread trims the overlay, which left 3.1. This is arithmetic: 8 cores run out before it matters.

Flat out on 8 cores, with three replicas, two decoders and the load on the same machine, in turn:

| | Before | After |
|---|---|---|
| 16 in flight on each of 64 connections, thousands a second | 47.8, 45.8, 48.5 | 57.9, 56.2, 65.9 |
| µs on the primary; a decoder; a replica | 65, 65, 68; 6.3, 6.7, 6.3; 17, 17, 17 | 63, 71, 52; 4.0, 4.2, 2.9; 14, 16, 13 |
| One in flight on each, by an outside meter, whose keys ascend through the whole table | 30.4, 27.6, 26.5 | 35.0, 30.9, 30.8 |

The times were sampled for three seconds early in each run, while the store was small, and vary more than they differ. The rates do not.

**Not tried.** Link-time optimisation, which would make every build take many times as long.
