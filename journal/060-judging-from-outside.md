# Judging real processes from outside

- **Topic:** Testing

**Problem.** The simulator has no RocksDB, no SQL and no real threads. To judge those we have only what SQL clients
see, and a client is not told the order of commits.

| Option (weighed on paper) | Verdict |
|---|---|
| Keep an invariant, such as a bank's total | Blind to a commit that is lost whole, and to going back in time. |
| Take the order from `pg_current_wal_lsn()` | Only an upper bound for each commit, and it trusts what is judged. |
| A counter for each writer, and search for an order that explains all reads | Leaves commits fully concurrent, but the checker is the hardest code in the suite. |
| One counter, raised just before each COMMIT | **Chosen.** Its row lock numbers the commits, each read names its prefix, and the checker is a replay. |

The price is that commits pass one row in turn, so the suite reaches hundreds of commits a second, and is no load test.
The lock is freed before the sync, so groups still form.

**Speed is not asserted.** Promise 4 is tested as an ordering: a job stays open until every node has shown a later
commit. If a node waited for the job, that would never end. Both tests together took 32 s on a shared 32-core machine,
and 36 s confined to two of its cores.

**Can it fail?** Unit tests plant each kind of violation in a good history. Four bugs were also planted in the real
replica, one at a time, for one deck of faults:

| Planted | Violations | First of them |
|---|---|---|
| Answer without catching up after a start | 12 | Monotonicity |
| Ignore cuts when staging | 132 | Atomicity |
| Skip one small commit in a thousand | 301 | Atomicity |
| REPEATABLE READ takes a new snapshot for each statement | 1,429 | Atomicity |

**What it found.** On SIGTERM a running query could get `57014`, "canceling statement due to user request", which a
driver does not retry. It now gets `57P01`. The same flag could be cleared by the session that it was meant to stop.
This was caught only because the checker has a short list of errors that a fault excuses, and refuses all others.

**Older tests that had been loosened**, read again by someone who had not written them:

- The simulator excused lateness for the rest of a run once a node had met a flipped bit. It now excuses ten seconds,
  and runs on until they are over. None of 12,000 ordinary seeds got there; 2,500 with only flipped bits did so 8
  times, and passed.
- The log's recovery was crashed only within its first twelve writes, though the hang in
  [12](012-the-simulated-world.md) had shown that some take more. A new test cuts the power at every one. It passed.
