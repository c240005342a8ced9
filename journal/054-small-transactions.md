# What a small transaction costs

- **Topic:** Small transactions' speed

**Problem.** On a quiet 32-core machine, sessions took 3 to 10 cores for 40,000 transactions a second.

The transaction here is an insert, an update of a recent order and an update of one of a million customers (Zipf 0.9),
prepared and pipelined, on 64 connections. The figures come from a shared machine with a load of 90 to 200, where every
thread wakes to cold caches. Rates there mean little, so we compared processor time for each transaction, with the
builds running side by side. The builds were incremental ones. None of this has yet been measured on a quiet machine.

**The profile.** Sessions had 67% of the primary's samples. Of all samples, 19% were sessions in RocksDB, and 7% in the
allocator, much of it on RocksDB's behalf: each of the three rows cost one or two new iterators. Sessions going to sleep and
waking took 10.5%, and the threads that wake them 6%: a session slept twice, for its client and for the log.

| Microseconds for each transaction, at about 6,000 a second | Session, user | Session, kernel | Whole primary | Sleeps |
|---|---|---|---|---|
| Before | 162 | 43 | 264 | 2 |
| Recent commits, the frontier and couriers | 126 | 22 | 221 | 1 |
| And the unnamed portal, publishing, and other work of the same hour | 114 | 18 | 189 | 1 |

Flat out, one after the other, recent commits and the frontier alone took a session from 185 to 142 µs.

**Recent commits.** The overlay already held each commit until it was applied. Now it keeps it as long as there is room, a
twelfth of the budget. A separate cache, filled by reads, would have had to be invalidated in a race with writers; this is
written under the row's lock and removed under it, so it is exact. The applier no longer looks up every row to forget it.
It is a map apart from the locks, so that a job's millions of locks stay in a small table.

**The frontier.** An insert always misses. Bloom filters make that cheap, but only after an iterator has been built. So each
table has a key beyond which the store holds nothing that the overlay does not. It moves when rows *leave* the overlay, not
when they are written, so keys that arrive a little out of order from many connections are still beyond it. Random keys gain nothing.

**Couriers.** The thread that learns of the sync writes the replies to the socket itself, and the session sleeps on until its
client speaks. Those threads went from 17 to 21 µs for each transaction; the session's kernel time halved.

**Small things.** `memcmp` was 5% of a session. We suspect the lookups of the unnamed portal, since comparing two empty
strings probes a dangling address; they are gone, but were not measured alone. And spare segments were filled in writes of
1 MB, so Linux cached them in units of 1 MB. An append of 5 kB and its sync then took 94 µs of processor time, and counted
as 1 MB written. With writes of 16 kB it takes 77 µs, and counts as 21 kB.

**Wrong guess.** The allocator's frugal settings were suspected. With 64 arenas, caches to 32 kB and a decay of 10 s, the
primary took 187 µs against 189.

**Seconds of latency were a backlog, not a stall.** In a run that could not hold its 15,000 a second, latency from the due time
reached 2.8 s, but no transaction took over 68 ms once sent. With one transaction in flight on each of 64 connections, 40,000 a
second needs a mean round trip under 1.6 ms, and that includes up to two syncs.

**Not tried.** Starting one sync while another is under way, which would raise that limit on a slow disk. Keeping iterators
for the rows that still miss. Link-time optimisation: what is left of the profile is flat, and may respond to it.
