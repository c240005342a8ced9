# A lone voter's second sync

- **Topic:** Small transactions' speed

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md).*

**The problem.** A lone voter makes [31% fewer commits](220-what-the-fixes-cost.md#one-voter) than at `f6fbb40`. Beside four flat-out jobs, its
orders' p99 went from between 35 and 75 ms to between 91 and 142, and the worst lag from between 34 and 65 ms to between 82 and 151.
The [witness's sync](bugs/lone-voter-drops-a-damaged-tail.md) was suspected, but had never been measured alone.

**The outcome.** That sync is two fifths of the time that the WAL spends syncing. We found no safe way to hide it, so nothing was won back.

## What it costs

A preloaded library timed every sync of `eb0381fa`, and could skip the witness's. The machine's 32 cores had a load of 37 to 47, so
trust the syncs more than the rates. Each run was 6 s flat out, on 64 connections with one transaction in flight on each.

| Three runs, in turn | Thousand commits a second | Groups | In the WAL's syncs, s | In the witness's, s |
|---|---|---|---|---|
| As it is | 25.3, 26.9, 20.1 | 6,840, 6,480, 5,271 | 2.4, 2.4, 2.5 | 1.8, 2.0, 1.9 |
| With the witness's sync skipped, which is unsafe | 35.3, 24.3, 20.2 | 11,081, 8,911, 6,989 | 3.6, 3.5, 3.6 | none |

So it adds 0.3 ms to each group's 0.4. A commit waits for half of the group before its own, and then for its own: 0.45 ms more, which
matches the 0.51 ms by which the median latency had grown. Processor time for a commit was the same with and without it.

Three more pairs, once the machine was nearly idle, made 28.4, 19.3 and 18.4 thousand a second as it is, and 33.9, 19.3 and 25.7 without the sync.

## Beside four jobs

These ran in turn on that quieter machine, with 40,000 a second offered and 3.2M rows. Its speed still varied: the same work took the primary
from 154 to 255 s of processor time. Four earlier runs, under a load of about 100, did not hold even 20,000 a second without queueing, and say nothing.

| Three runs | Orders' p99, ms | The jobs, s | Worst lag while all are open, ms | From the first COMMIT on |
|---|---|---|---|---|
| As it is | 1,046, 39, 1,584 | 16.8, 9.5, 23.1 | 16, 13, 37 | 58, 21, 82 |
| With the witness's sync skipped | 100, 37, 22 | 13.2, 9.6, 9.5 | 17, 16, 21 | 109, 25, 37 |

- **The p99 probably comes from the same sync.** 256 connections hold 40,000 a second only while a commit takes under 6.4 ms. With both syncs
  two runs passed that, and orders queued; the first made only 38,414 a second. In the one pair that ran at equal speed there was no difference, so this is not proved.
- **The worst lag does not come from it.** In all six runs it came once the jobs began to commit, with the sync or without. We did not find what lengthened it.
  Our build of `f6fbb40` took several times the processor time, as if unoptimised, so it was of no use for comparison.

## The options

| Option | Verdict |
|---|---|
| Sync the witness in the background | Unsafe, and how it first was: after a power cut, damage to acknowledged commits passes for a tear |
| Sync the WAL and its witness at once | A power cut may then keep only the witness, and a sound voter refuses to start |
| The same, with a copy of the group in the witness, from which a start repairs the WAL | Safe, but a new stored format. A model took 369 µs for both at once, against 444 in turn and 230 for one. Not built |
| Keep the note in the segment, under one sync | Whatever takes the segment takes the note |
| Sync one group's witness while the next group is written | Safe, and built. No faster, so not kept |

The last is `c2aef99b`. It took turns with its parent, both only partly optimised, under a load of 44 to 51.
It was not run in the simulator.

| Five runs | Thousand commits a second | Median | Groups |
|---|---|--:|---|
| In turn | 28.3, 28.0, 17.6, 23.3, 17.6 | 23.3 | 5,802 to 7,778 |
| Overlapped | 20.5, 30.1, 26.8, 22.2, 12.9 | 22.2 | 6,246 to 11,277 |

**Wrong guess:** that two syncs at once take as long as one, which would have won back half. On this virtual disk they take one and a half times as long.
A model with nothing but the writes and syncs, whose three ways alternated at each step, is less noisy than the runs above:

| Medians of three runs, µs | From one group to the next | A commit's wait, worked out from that |
|---|---|---|
| One sync | 153, 183, 167 | 229, 275, 250 |
| Two in turn | 296, 367, 329 | 444, 550, 494 |
| Overlapped | 236, 279, 251 | 541, 646, 573 |

Groups come more often, but each commit still waits for two syncs, and both are slower. A disk that serves flushes side by side might gain.
Three voters do not pay this at all.
