# Random migrations, checked from recorded reads

- **Topic:** Behind PostgreSQL

**Problem.** Behind PostgreSQL, a wrong row may show for a moment and then be mended by a copy. Comparing tables at the end
would miss it. Every answer must be checked against the source as it was at that commit.

**How.** Each transaction on the source ends by taking the next number from a one-row table, and then reads its own tables.
Whoever had the number before has committed, so that is the state at that number. Readers note the number with each answer.
The application's statements cannot fail by themselves, so any failure is ours. A ninth table, of 100,000 rows, makes copies
last; its transactions keep its totals, and only those are checked. [The test](../tools/e2e/tests/e2e/postgres_source/upheaval/mod.rs)
kills and pauses nodes and ends their sessions. It does not crash the source.

**What it found.**

- **A bug in PostgreSQL 15** (15.18; not in 19). If a transaction alters a column, rolls that back to a savepoint, writes
  many rows and alters the column again, the sender fails while streaming it, and again after every reconnect. Replication
  stood still for good. The same WAL decodes with `streaming` off, so the decoder now
  [falls back to that](../crates/postgres/src/session/sender_failures.rs) for a while.
- **The vacuum fell behind.** Every copy leaves a dropped table, and each had a compaction of its own. After 14 minutes a store
  held 775 MB for 6 MB of rows, and one vacuum of it took 185 s. It looked like a leak, and was not. Neighbours now share a
  compaction: 8 s for 947 MB, though on a busy machine both times.
- At first no wait for our locks was ever seen, because copies of small tables take a millisecond. Hence the large one.

**The longest runs**, of 43 minutes each, on a machine whose load average was mostly over 100:

| Source | Decoders | Commits | Answers | Refusals | Faults | Copies of a table | Sender failures | Longest wait seen |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 15 | 1 | 40,580 | 48,296 | 16,006 | 542 | 2,343 | 185 | within one sample |
| 19 | 2 | 35,391 | 57,043 | 10,409 | 456 | 2,231 | 0 | 77 ms |

No answer was wrong, no statement on the source failed, and neither database was copied whole a second time. Waits are sampled
from `pg_locks`, every 5 ms at best and less often on so busy a machine, so the last column is a lower bound. A full hour has
not been run.
