# The promises, checked at `87b896bf`

- **Topic:** Testing

Someone who had written none of the code held an optimised build of `87b896bf` against [the promises](210-the-promises.md), as in [journal 212](212-promises-checked-again.md): outside
scripts, new seeds, every node its own process, and only the clients' record judged. A stricter judge of P5 and the requests behind the known memory bugs were added beside the old ones.

**No acknowledged commit was lost. B7, G8, P5, P9 and P19 were seen broken.** Four to six runs at a time shared 32 cores with other work, at a load of 35 to 185.
"Kept" means in these runs: **a promise with an [open bug](bugs/README.md) is still broken.** Two later commits were checked, [`75e6f485`](#again-at-75e6f485) and [`79c44665`](#again-at-79c44665).

## The twenty runs of before

| Seeds | As | Faults | Commits | Verdict |
|---|---|---|---|---|
| 7301 to 7306 | 7101 to 7106 | 212 | 154,868 | kept |
| 7307, 7310 | 7107, 7110 | 85 | 22,686 | **P5**, by both judges |
| 7308, 7338 | 7108 | 80 | 33,661 | **P5**, by the strict judge |
| 7309 | 7109 | 45 | 9,678 | kept, but for a wait under **P19**, below |
| 7311 to 7314 | 7111 to 7114 | 132 | 40,346 | kept |
| 7315, 7316 | 7115, 7116 | 27 | 32,660 | kept |
| 7317, 7319 | 7137, 7139 | 40 | 26,100 | kept |
| 7318, 7320 | 7138, 7140 | 59 | 19,886 | **P5**, by the strict judge |

The worst lag with no fault was 0.69 s, and 1.70 s behind PostgreSQL, where the slowest recovery took 21.2 s. The same promises as before were not checked.

## P5, judged strictly

The old judge counts from a fault's end, and excuses ten seconds after the last fault. The strict one reads the source's own log. It counts every read that began after the
changed source was ready and shows a lost commit, and tells those before a decoder had connected from those after. That moment is the decoder's first command; in 7338, its login.

| Seed | Before | After | The last, after the connection |
|---|--:|--:|--:|
| 7307 | 78 | 80 | 0.49 s |
| 7308 | 42 | 14 | 0.07 s |
| 7310 | 268 | 43 | 0.27 s |
| 7318 | 18 | 15 | 0.08 s |
| 7320 | 24 | 4 | 0.01 s |
| 7338 | 6 | 19 | 0.15 s |

Those before are [the open bug](bugs/documented-lost-commits-after-restore.md). Most of those after came within 0.15 s, which is probably the time to examine the source and to tell the replicas.
The 0.49 s ended as a paused replica went on, which is [the wait for silent peers](bugs/withdrawal-waits-for-silent-peers.md). The 0.27 s came just after another replica's restart, and was not traced.
No snapshot mixed the two histories. The records of 7208, 7210 and 7219 give 1.20, 5.84 and 1.30 s; the 5.84 was on a replica that had been paused for 5.6 of them.

## Hungry requests

Each load had a cluster of its own with the least budgets, whose decoders and replicas were killed and paused. Seeds 7321 to 7326 had 79 faults, and in the end every replica gave the source's answers.
These are the highest peaks in MB, of 256 for a primary, 64 for a decoder and 160 for a replica.

| Load | Primary, decoder, replica | `pgoutput`: decoder, replica | `wal`: decoder, replica |
|---|---|---|---|
| 60 open jobs with rows of 1 MB; behind PostgreSQL, then a copy | 121, 37, 122 | 62, 142 | **67**, 143 |
| Two with rows of 15 MB, likewise | 251, 47, **209** | **125**, **179** | **139**, **213** |
| One row of 50 kB, updated 8,000 times in a job | 85, 32, 64 | 49, 58 | 46, 75 |
| 100,000 savepoints that write, and then as many as fit; behind PostgreSQL, 1,500,000 | 92, 32, 84 | 49, 91 | 51, 97 |
| 250 inserts of 1 MB that wait for one key, three times; 699 got `53200` | 112, 32, 83 | | |
| A snapshot that stays open through 1,200 large transactions | **388**, 34, 105 | 52, 114 | 48, 104 |

These are the bugs of [wide rows](bugs/wide-rows-exceed-follower-memory.md) and of [a long snapshot](bugs/long-report-pins-primary-memory.md), which were open. The 67 MB came as the jobs committed,
before the copy, so [the bug of rows of 1 MB](bugs/copying-wide-rows-exceeds-least-memory.md) was not one of copies alone.
**The other loads can fail too:** at `f6fbb40` the one row took a replica to 229 MB, the inserts a primary to 366, and the savepoints a primary to 420 and a decoder to 146.

## The documents, against `f6fbb40`

Two new sentences admitted what the promises forbid, with no bug to their name. Both were tried, and both were true.

- **G8 and B7: "nor is a session's first open cursor" counted.** [94 sessions took a node to 1,580 MB](bugs/first-cursors-exceed-memory.md). That is now fixed.
  The older limit beside it, of [a client that stops reading](bugs/answers-on-their-way-are-not-counted.md), took one to 693 MB, and has been fixed since.
- **P19: the server hangs up on a reading of the schemas "after ten" seconds.** Beside a paused decoder, `VACUUM FULL pg_attribute` waited 10.0 s, where one is promised.
  In 7309 it waited 1.08 s for a reading's query, which the scripts' limit of 2 s let pass.

These promise less than they did, as the price of a fix. Each refuses, waits or copies where it once went on:

| Promise | What is now said |
|---|---|
| G19, and "under pressure it lags" | `53200` for waiting inserts, large subqueries of writes, savepoints and cursors |
| G10, G17 | A voter that was once alone, or is alone again, waits until a person mends its `--voters`. Growing from one voter takes a restart |
| G9 | A voter or a group stops once a follower shows that its disk is behind |
| P6 | With `pgoutput`, minor versions from before August 2025 are refused. The decoder hangs up under `synchronous_standby_names = '*'`, and waits for a person where it cannot prove that the slot is its own or what was kept off. A definition over 16 MB sets its table aside |
| P7, P16 | After a reconnect all tables wait for the decoder to catch up, where only parents did. Migrations that never pause [can hold replicas back](bugs/overtaken-migrations-hold-replicas-back.md) |
| P17, P23 | All tables are copied where the source [cannot prove](bugs/failover-that-leaves-no-proof-stops-replicas.md) that it lost nothing, at every change of timeline before 16 with `pgoutput`, and at the promotion of a followed standby with no sender free |
| P22 | A decoder that has emptied its stream while its partner is away copies afresh after 30 s |

These admit what was so before, but had not been said: [a subquery can fail for a dropped row](bugs/subquery-fails-for-a-row-that-is-dropped.md);
voters whose disks are all old take writes until a follower reaches them; `SET EXPRESSION` fails on a published table; and [a copy can run a user's function](bugs/planning-a-copy-runs-a-users-function.md).

## Again, at `75e6f485`

The same 26 runs on an optimised build, with the seeds 7401 to 7426, four at a time, at a load of 80 to 320. None was run twice.
**No acknowledged commit was lost. G9, G19, P5, P6, P9 and P17 were seen broken.**

| Seeds | Verdict |
|---|---|
| 7401 to 7404, 7406, 7407, 7412 to 7419, 7421, 7422, 7426 | kept |
| 7405 | **G9, G19**: [a session panicked as its leader stepped down](bugs/session-panics-as-its-leader-steps-down.md). Fixed since |
| 7408, 7409, 7420 | **P5**, by the strict judge: [before a decoder had connected](bugs/documented-lost-commits-after-restore.md), and up to 0.15 s after |
| 7410 | **P5**, by the strict judge: the same, and once 1.10 s after, with no other fault beside it |
| 7411 | **P17**, as documented: PostgreSQL 15's sender failed three times with "unexpected duplicate for tablespace 0, relfilenode 19076", and all tables were copied |
| 7423, 7425 | **P9**: beside rows of 15 MB a decoder held 122 and 108 MB of 64, which is a known open bug |
| 7424 | **P6**: [a reconnect beside 1.5 million savepoints stalled the stream](bugs/reconnect-beside-many-savepoints-stalls-the-stream.md) |

In 7410 the active decoder found the loss within 0.1 s. The late replica seems to have followed the standby decoder, which had just been refused and followed again only 0.7 s later.
That is a guess from the logs. Neither it nor what made the sender fail in 7411 has been reproduced, and neither has a test.

Of the two stories, the paused reading was kept. That of first cursors was not: twenty sessions with cursors on a join took a replica to 171 MB of 160.

## Again, at `79c44665`

The same 26 runs on an optimised build, with the seeds 7501 to 7526, seven at a time, at a load of 80 to 210. None was run twice.
**No acknowledged commit was lost. G8, P5, P6, P9 and P18 were seen broken.** Later commits were not checked.

| Seeds | Verdict |
|---|---|
| 7501 to 7506, 7509, 7511 to 7517, 7521, 7522, 7526 | kept |
| 7508, 7518, 7519 | **P5**, by the strict judge: [before a decoder had connected](bugs/documented-lost-commits-after-restore.md), and up to 0.15 s after |
| 7507 | **P5**, by both judges: the same, and once 1.20 s after. The decoder that had connected had lost its stream, and the other was paused |
| 7510 | **P5**, by both judges: the same, and once 0.29 s after, which was not traced. One read came 3.26 s after, as a paused replica went on |
| 7520 | **P18**: the source failed one `VACUUM FULL` with "missing chunk number 0 for toast value" |
| 7523, 7525 | **P9**: beside [rows of 15 MB](bugs/wide-rows-exceed-postgres-decoder-memory.md) a decoder held 131 and 108 MB of 64. In 7525 **a replica held 163 MB of 160** |
| 7524 | **P6**: the decoder was killed [beside 1.5 million savepoints](bugs/reconnect-beside-many-savepoints-stalls-the-stream.md), and the stream stalled |

Of the two stories, the paused reading was kept, and that of first cursors broke **G8** again. These three had no open bug and no test when they were seen:

- **[Open cursors on a join](bugs/cursors-on-a-join-exceed-memory.md)** of 20,000 rows of 1 kB took a replica to 167 MB of 160. With more sessions it passed 160 at the fourth and stayed at 174 from the thirteenth; from the eighteenth they got `53200`.
  Sixty that each closed before the next began reached 154. So the excess comes with the cursors that stay open. What it is that goes uncounted was not traced.
- **[The replica of 7525](bugs/replica-that-catches-up-with-wide-rows-exceeds-memory.md)** reached its peak as it caught up after a pause, before any wide row was asked for. In 7423, 7425 and 7523 a replica held 158, 160 and 156 MB,
  so [the fix for wide rows](bugs/wide-rows-exceed-follower-memory.md) leaves no slack under this load.
- **The failure in 7520** was [seen before](203-judging-the-wal.md), and has the symptom of PostgreSQL's bug 18351. It came with `--read wal`, eleven seconds after the last fault and amid copies of tables.
  Whether the decoder's snapshots had a part in it is [still not known](214-suspicions.md).
