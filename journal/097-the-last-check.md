# The last check

- **Topic:** Testing

**Problem.** Much changed after [the check from outside](083-checking-every-promise.md): a cache of columns, custody, helpers
that work ahead, and writes that skip a wait. So someone who had written none of it did that check again, with new seeds, on
`299fb0c`. It found one bug, fixed in `658df72`, and **two failures in the simulator that are still open**. No node gave a wrong
answer. The runs shared 20 cores at a load of 20 to 90, so every time is rough.

## The promises

| Promise | How it was checked | Result |
|---|---|---|
| 1, 2, 6: whole transactions, a prefix, never back in time | A to G | held |
| 3: every acknowledged commit | A to F, I | held on real processes; **2 of 10,000 new seeds failed** |
| 4: visible within 10 s, and not delayed by an open job | A | held; at worst 0.71 s |
| 4, behind PostgreSQL 19 | F | **failed in 2 runs of 3**; after the fix it held in 4 of 4, at worst 0.66 s |
| 5: memory | A, B, D | held; in D at most 413 MB of 1,000 on the primary, 51 of 256 on a decoder, 351 of 768 on a replica |
| A promotion loses no acknowledged commit | B, C, E, G, I | held, but for one of those seeds |
| `WAIT FOR LSN` and `max_staleness` | E | held |
| A report is exact, from the cache or not | G | held |
| A statement sees every commit acknowledged before it | H | held |
| A decoder keeps what no replica has, and otherwise keeps its cap | I | held |

| | The recording | On `299fb0c` | On `658df72` |
|---|---|---|---|
| A | An outside checker, two minutes a run: a primary, two decoders and three replicas are killed, paused, wiped and restored, and their links cut and slowed. Both modes of applying | 9 of 9; 272 faults; 344,000 commits | 2 of 2; 67 faults |
| B | The fault suite's five tests, TLS included | 3 decks each; passed | |
| C | The simulator | 9,998 of 10,000 new seeds | all of the usual 10,000 |
| D | `freshet-audit record` beside 20,000 orders a second and a job, with 32 kills; then `freshet verify` | 1 of 1 | |
| E | Six replicas in three regions, under kills, pauses, wipes and 8 promotions | 1 of 1; 59,000 reads with a position or a bound | |
| F | A, with PostgreSQL as the primary. Its own order of showing commits is [excused](../docs/guarantees.md) | 1 of 3 | 4 of 4, the two failed seeds among them |
| G | Every write goes to PostgreSQL too, and each report must equal its answer for that commit: jobs, cuts, deletes, new keys, ADD COLUMN, TRUNCATE, old snapshots, seeds, promotions. Also reports against tallies, beside concurrent writers | 4 of 4, 9,708 reports; 1,289 against tallies | 1 of 1; 1,823 |
| H | Locking statements on quiet tables beside a flood on another, with subqueries, DDL, pipelines and two kills | 2,594; none stale | |
| I | With `--retain 8MB`, replicas are dead, paused, slow or full, or decoders restart; then the primary's disk is wiped. In two stories the cap must hold | 8 of 8; decoders kept up to 146 MB, and 11 or 12 where capped | |

Besides, 1,452 statements around long lists of keys agreed with PostgreSQL, but for 17 that got `0A000`. Of 2,286 on NaN and
infinities, 325 got `0A000` and 12 got `22003` at the limit of 38 digits; the rest agreed.

**These checks can fail.** In a build where a write never waits for the applier, and a large commit misses one zone, H saw 294
violations and G's two kinds 141 and 226. With a strict cap and every replica dead, I never got its primary back, as
[guarantees.md](../docs/guarantees.md) warns.

**One check was wrong.** A fifth run of G failed because it made its tables and filled them in two commits, and a replica rightly
showed the state between. It now does both in one, a change that someone else reviewed, and that seed is among the four.

**Earlier that day**, on builds up to `620c149`, 14 runs of these kinds and of the comparisons, and 9 stories of I, found nothing.

## The bug: a stream that stood still for a minute

Behind PostgreSQL, before any fault, every replica stopped, until a fault ended the decoder's connection. The first
guess was a trickle, but the history showed no progress at all. Six more runs with no faults noted the sockets each second, and two
stopped likewise. The sender had 3.8 MB unsent, a window of 30,888 bytes, and a segment size of 31,524.

To spare a local sender a packet for every row, the decoder had asked for a 32 kB receive buffer. Linux holds back a segment
that does not fit the window until a timer of 200 ms runs out. Our reports to the sender go every 50 ms, and that timer was never
seen to run out, so each seems to set it again. Only the limit of 60 s on silence ended the wait. A plain sender and reader did not reproduce it.

The small window is gone. A trial build without it passed 11 runs of 11, and then `658df72` those above.

## Still open

Both seeds have tight retention and lose the primary's disk. The causes are from reading their traces and the code.

- **`freshet-sim --seed 9728526` loses commits.** The only replica names only one decoder, which is down. The other decoder is
  then the second copy, and trims, since no replica has ever called on it. The primary's disk goes, and the promotion waits for ever.
  guarantees.md states this limit, and the simulator does not excuse it. Naming both decoders on a replica should avoid it.
- **`freshet-sim --seed 9727763` does not recover in time.** A primary returns with an old disk. The decoder that is ahead has
  trimmed what its furthest replica has, so the primary needs that replica's seed. The decoder may pass the request to any follower,
  the primary itself included, and meanwhile the other decoder finds a seed that is too old. The commits seem safe on that replica
  and decoder, but 40 s after all was healed there was no primary. The seed should come from the furthest follower.

## Not checked

Power cuts and damaged disks were met only in the simulator, and a full disk on real processes only as a large `--reserve`.
No decoder's disk was filled by what it keeps. Behind PostgreSQL, only ADD COLUMN and TRUNCATE changed a schema, and the source was
always on loopback. The new code for subqueries and shared rows in reports, floods and the limits on logins were left to their own tests.
