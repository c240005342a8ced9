# The last check, on separate machines

- **Topic:** Testing

**Problem.** [The checks on one machine](083-checking-every-promise.md) cannot cut a disk's power, and TLS had never crossed a long
link. So someone who had written none of the code listed what the README and [the guarantees](../docs/guarantees.md) promise, recorded
what clients sent and got back on the machines of [three regions](244-earlier-benchmarks.md#three-regions), and held the record to each
promise. That was done three times, with new seeds. The last was at `299fb0c`.

## The recording

Each lasted 350 s, with TLS and passwords on every connection, and every node's folder on a disk that drops unsynced writes. The load
was 20,000 orders a second and a job of 2M rows, begun again whenever the primary was lost. Beside it ran `freshet-audit record`, and a
probe. The probe counts up in one row, and rewrites 600,000 rows again and again, with savepoints that it rolls back. On all thirteen
nodes it reads the counter plainly, after `WAIT FOR LSN`, and under a `max_staleness` of 500 ms, and it surveys the job's table.

| At | The fault |
|--:|---|
| 12, 28, 42 s | A far region's lead, a decoder and the primary lose power, in turn |
| 62, 76 s | A decoder is paused for 8 s, and the primary for 6 |
| 90 s | A region is cut off for 15 s |
| 112, 120, 132 s | A lead is wiped; a replica returns with a disk two minutes old; a decoder is wiped |
| 155 s | The primary and both decoders are cut off from each other, and all lose power |
| 182 s | A whole region loses power |
| 210 s | The primary is cut off from the decoders for 12 s, but not from clients, and a replica is promoted |
| 255 s | That one's machine is destroyed, and another is promoted. An empty machine takes its place |

## The promises

| Promise | Evidence at `299fb0c` | All three times |
|---|---|---|
| 1, 2: whole transactions, and a prefix | 134,664 snapshots matched the model; 3,847 surveys showed no torn or rolled-back job | held |
| 3: exactly once, through power cuts and promotions | 9,892 commits, 6,916 counts and 21 jobs, none lost or repeated; `freshet verify` agreed on twelve | held |
| 4: soon, whatever else is open | Every node showed a commit beside an open job. Only nodes that were cut off or catching up were over 1.3 s stale | held |
| 5: memory | Sampled peaks of 1,324 MiB of 4GB on the primary, 62 of 256 on a decoder, and 350 of 768 on a replica | held |
| 6: no going back, and catching up first | 129,077 reads, across 11 starts | held |
| `WAIT FOR LSN` shows one's own write | 36,016 reads | held |
| `max_staleness` keeps its bound, or refuses | 42,460 answers and 505 refusals, four by the deposed primary. 791 plain reads were staler | held |
| A deposed primary acknowledges nothing | It was offered writes for 10 s | held |
| A job commits just after a failover | 13 and 6 s after the two promotions, and on every running node within 2.6 s more | held |

The first write came 2.2 and 1.4 s after `freshet promote` began. No client was left hanging. The earlier recordings, at `24cb64b` and
`620c149`, had 24,361 and 17,424 commits, and 57 and 30 jobs.

**Not recorded here:** PostgreSQL as the source, full disks, one copy of each commit, and memory under pressure.

## Three alarms, none of them the system's

**`freshet-audit record` said FAIL each time,** with 526, 598 and 524 violations. It cannot be told of a promotion, so it was given one
URL of three hosts, and held whatever answered there to be the primary. Every violation was a read of the deposed primary during the
cut, which the guarantees allow to be stale. The same histories, with no event left out, were then given the promotions and restarts,
which the fault suite always records, and `freshet-audit check` passed all three. The recorder should find promotions for itself.

**The probe saw two reads go back,** at `620c149`. It had noted the end of a read after `WAIT FOR LSN` before sending the read. That was
corrected for the last recording.

**A replica found a file too short after a power cut,** and took a new seed. It was the one whose old disk had been copied into place
a minute earlier, without a sync, which is the likely cause. It gave no wrong answer.

## Has a figure slipped?

Machines differ by more than builds do, so the night of 12M rows was run with an older and a newer build on the same ones.
[All the rows](244-earlier-benchmarks.md#the-night) are in the benchmarks.

| The primary's machine | Build | Small transactions a second | Job time | Worst lag |
|---|---|--:|--:|--:|
| fast | `24cb64b` | held | 59 s | 259 ms |
| | `620c149` | held | 51 s | 522 ms |
| slow | `24cb64b` | 29,527 | 289 s | 192 ms |
| | `299fb0c` | 30,844 | 225 s | 193 ms |
| between | `299fb0c` | held | 159 s | 226 ms |
| | `299fb0c`, with TLS | held | 196 s | 202 ms |

Nothing slipped there, and TLS cost no lag. A night with TLS on the slow machine was stopped in its first minute, to make room for the
older build. Each recording had fewer commits than the last, so the same clients also ran for 45 s with no faults, on the slow machine, the
builds taking turns. `24cb64b` made 846 and 1,053 commits, and `299fb0c` 1,316 and 1,452. All four passed.

[The whole night](084-the-whole-night.md), flat out, was also run again. Every answer was right, but two replicas fell behind the job, and
the worst lag was 27 s. The hour was not run again.
