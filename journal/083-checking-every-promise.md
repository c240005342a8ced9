# Checking every promise from outside

- **Topic:** Testing

**Problem.** Those who write a feature test what they thought of. So someone who had written none of it listed what the
documents promise, recorded what clients sent and got back while nodes failed under load, and held the record to each promise.
That was done twice: on `442430c` and `0f1cb3d`, and again on `dc945ae`, after the last fixes. The machine's 32 cores were shared,
at a load of 20 to 240, so every time is rough. All seeds were new, but for the one that had found the hang below.

## The promises

| Promise | How it was checked | First check | Second check |
|---|---|---|---|
| 1 to 3: whole transactions, a prefix, exactly once | A, B, C, D | held | held |
| 4: visible within 10 s | A | held; at worst 0.86 s | held; at worst 1.3 s |
| 4: an open job delays no small commit (by 2 s) | A | held, but see the first bug | **missed in 1 run of 15** |
| 5: memory, with the default budgets | A, D, E | held | held |
| 6: no node goes back in time | A, B, C, E | held | held |
| A promotion loses no acknowledged commit | B, C, E | held | held |
| `WAIT FOR LSN` shows one's own write | E | held | held |
| `max_staleness` keeps its bound, or refuses | E | no stale answer, but **one hang** | held |
| Promises 1 to 6 behind PostgreSQL 19 | F | held | held |
| They hold over TLS | B | held | held |
| A read-only user cannot write | by hand, on plans that a writer had just made | held | not repeated |

| | The recording | First check | Second check |
|---|---|---|---|
| A | An outside checker, two minutes a run: a primary, two decoders and three replicas are killed, paused, wiped and restored, and their links cut and slowed. Both modes of applying | 40 of 40 runs; 1,218 faults; 1.5M commits | 14 of 15; 458 faults; 0.45M |
| B | The fault suite's five tests | 5 decks each; passed | 4 decks each; passed |
| C | The simulator | 50,000 seeds; passed | 10,000; passed |
| D | `freshet-audit record` beside a night of 20,000 orders a second, while a replica is paused and then killed in its backlog. Then any or all nodes are killed, and `freshet verify` runs | 2 of 2 | 1 of 1 |
| E | Six replicas in three regions and a job, under kills, pauses, wipes and promotions. Reads wait for a position, or have a bound of 200 ms or 1 s | 3 of 4; 27 promotions; 188,000 such reads | 4 of 4; 29; 278,000 |
| F | A, with PostgreSQL as the primary | 2 of 2 | 2 of 2 |

In D the most that a process held was 391 MB of 1,000 on the primary, 45 of 256 on a decoder and 343 of 768 on a replica. Its first
run held only 16,600 orders a second. E can fail: 560 reads with no bound were over a second stale. F excuses one thing, that
PostgreSQL shows concurrent commits to its own clients in another order than its WAL's, as [the guarantees](../docs/guarantees.md) say.

**The miss.** One small transaction took 2.3 s on the primary, before any fault. In those seconds, one-table reads on all four SQL
nodes stopped together, again and again, for up to half a second. The two runs beside it saw 1.9 and 1.2 s, and the load was
about 200. So the machine is the likely cause, but that is not proven. The nine runs that began later saw at most 0.17 s. The seed was
not run again.

**Not recorded.** Power cuts and full or damaged disks were met only in the simulator. Floods, the limits on logins, and changes
of schema behind PostgreSQL were left to their own tests.

## Three bugs

**One long statement held up every brisk session.** A session that had [moved to the warm threads](081-the-commits-round-trip.md)
ran an UPDATE that computed for 1.8 s, and a `SELECT 1` on each of four others took 1.8 s too, though seven threads were idle.
Only one of a Tokio pool's idle threads watches the sockets, and none takes over when it leaves. Tokio's own remedy is unstable.
Now a pool that has sessions is nudged every 5 ms, and a statement that may read many rows goes home before its first batch. The others
then waited at most 11 ms. Side by side at 10,000 orders a second, the primary took 14.4, 13.9 and 15.0 s of processor time before,
and 15.1, 14.9 and 14.5 after. Idle, the nudging takes 1.6% of a core. *What remains:* as many long one-row statements as there
are warm threads still hold up the rest, for 0.2 to 0.4 s in our trial.

**A statement under `max_staleness` waited for ever** if its replica was promoted meanwhile: nobody was left to ask the primary.
It now gets `57P03`. It gave no wrong answer, so only a check that every client has finished could see it.

**A report on wide rows failed with `53200`** if one partition gave a batch while another was asking for smaller ones. A test that
had looked sound failed once here, and then in 9 runs of 200. After the fix it passed 400 rounds.

## Attacks that found nothing

- **Shared plans.** 52,847 statements from three sessions went to Freshet and to PostgreSQL 19, with fifteen column types, DDL,
  rolled-back DDL and changes of `search_path` between uses. No row differed. PostgreSQL does refuse a constant that is too large
  for its column even if no row is written, and in a read-only transaction it reports other errors first.
- **Sessions that move.** Sixteen clients went back and forth between short statements and slow reading, cancels, timeouts and
  vanishing, about 5,000 times in all, with TLS and without. None was left waiting, and a stop in their midst took 1.5 s.
- **A backlog on four threads.** The 26 kills of a lagging replica in D left no wrong row.

**One more failure, behind PostgreSQL.** A separate run of the outside checker, just before the second check, saw small commits
wait 4.9 s beside a large one, against a limit of 2 s. No row was wrong. The machine's load was about 180, and the decoder
logged that it waited for a core 94% of the time. It was not run again, and the cause was not proven then. [Journal 90](090-two-delays-explained.md) explains both.
