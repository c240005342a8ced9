# The fourth stage, which was taken back

- **Topic:** Accounts

The aim was a better replica than PostgreSQL's physical standby, behind a real application, with no flag. **It is met in part, and 0.2.0 is not released.**
The last stage's code failed the whole test run too late to be mended, so **the code is again that of `eb0381fa`,** the last commit that passed. The stage's work is in history, at `706dbbda`.
[317](317-the-first-stage.md), [356](356-the-second-stage.md) and [358](358-the-third-stage.md) have the earlier stages. All that 358 lists as open or missing still is.

## Why the code was taken back

The work was first put together and tested two hours in, at `c53f2789`, which was too late. Of the end-to-end tests 1,127 passed and **20 failed,** beside long runs, the outside check and a build of the fuzzers.

| Failures | Cause |
|---|---|
| Most: the differential tests and several of reports | Nodes die of a general protection fault in `Percentile::finish` and `by_keys`. The optimised build stores with `movaps` at `0x3e8(%rsp)`, which is not aligned. No `unsafe` was added, so it looks like a miscompilation by Rust 1.95.0. What provokes it is unknown, and not every failure was traced to it. Partly optimised builds had passed some of these tests |
| Three of `formats` | Format 8's samples were recorded before the last change to the catalog. Recording them again worked, but was not committed |
| `the_grants_that_the_check_prints…`, `a_job_does_not_wait_for_the_copy…`, `the_ends_of_ranges…`, `what_only_postgres_has…` | Not looked into |

**To go on:** revert the commit that took the code back, mend those, and record the samples again.

## Bugs in the present code whose fixes are only in history

None has an expected failure or a line in the known issues. The manual names the first three.

- **Two leaks under row security:** a policy's function takes another column for an excluded one, and `BYPASSRLS` that is taken and given back between two readings goes unseen.
- **Tables "do not exist"** for about 0.1 s if a fresh copy ends amid DDL, and `max_staleness` can wrongly pass then. The fix is `e2f05650`.
- **Wrong answers:** `RETURN` and `BEGIN ATOMIC` bodies take their arguments' collation. 460,000 random queries found only this.
- More wrong answers: settings in files that the decoder cannot read, altered text search, a domain's new constraint, and a new sequence.
- Ranges make `VACUUM FULL` fail on the source more often ([371](371-what-ranges-left-open.md)). A fresh copy over a long link takes 63 s, and 32 with its fix ([370](370-a-fresh-copy-over-a-long-link.md)).
- A view whose window frame has an interval cannot be read ([357](357-regression-scripts-with-their-tables.md)).
- The manual has about ten false statements ([410](410-running-the-manual.md)).

**With no fix anywhere:** after a decoder's takeover beside 5,000 tables, migrations and long jobs, lag stayed at 20 s or more until the load ended, and that run has no verdict on its answers ([395](395-many-replicas.md)).
A second kept copy can be older than the first. The replica that once ended with no word is unexplained.

## The target

Measured at `eb0381fa` unless a commit is named. Every answer that was checked was right.

| | Aim | Result | |
|--:|---|---|---|
| 1 | Worst lag of 1 s | Beside four jobs: 47, 100, 111 ms; the standby 161, 318, 161 ms; 0.1.0 30, 36, 35 s. Behind the application, at `f60b261c`: 158, 180, 113 ms; the standby 6.7, 3.6, 4.4 s; 0.1.0 13, 11, 17 s | Met with the WAL |
| 2 | Short reads with a p99 of 20 ms, for no more processor time | At `f60b261c`: 7.5, 10.5, 8.2 ms, on 3.1 cores with the decoder, against 2.6. At `7006b639`, with the default memory: 1.26, 1.36, 1.28 of the standby's rate, and 0.28 to 0.40 for the worst kind | Met, but for processor time |
| 3 | Reports ten times as fast | 4.2, 7.8, 8.0 and 11.3 times, at `f60b261c`. TPC-H takes 1.7 times DuckDB's time, where 0.1.0 took 1.3 on another host | **Missed** |
| 4 | 5,000 tables under migrations | No query failed | Met without faults |
| 5 | The source keeps 95% | Its jobs kept 93, 103 and 99% | **Missed** once |
| 6 | A first copy at 560 MB/s, and 280 with indexes | 468 and 154, once each at `7006b639`, with 3 to 5 GB | **Missed** |
| 7 | Fresh within 5 s of a fault | Up to 56 s with 5,000 tables and long jobs | **Missed** |
| 8 | 48 replicas in three regions within 1 s | 11.8 and 10.9 s; a third run did not start. The source paid what it pays for one | **Missed** |
| 9 | 98% of applications' reads | Not run again (358) | |
| | [The whole night](391-the-whole-night-again.md) within 1 s | 2.62, 0.61 and 1.17 s, on 8 connections and not 64 | **Missed** in two of three |

## What the stage did, by step

| Step | In history only, unless it is a measurement |
|---|---|
| 1, 8 | The fixes above, and [a third plan](420-a-third-plan.md) for subqueries |
| 2 | The version 0.2.0, a manual of 25,000 words whose commands were run, and a demo beside a standby |
| 3 | The regression scripts of PostgreSQL 18, with their tables, showed no wrong row (357) |
| 5 | The WAL drains at 0.36 to 3.3 times a standby's replay, and more slowly for three shapes of seven. [Further threads](385-beside-the-translator.md) were built |
| 7 | The fixes in 370 and 371 |
| 4, 6, 9, 10 | Nothing. Step 10 was never begun |
| 11 | 100 replicas as processes, 48 on separate machines, and the night. A lone voter's [second sync](390-a-lone-voters-second-sync.md) explains its lower rate, and nothing was won back |

## Checks and tests

An hour each of `front-ends` and `upheaval` passed on the present code, with the new seed 410001. Its outside checks are in 358, and some broke promises. The 100,000 new seeds were not run, nor the outside cases.

The tests are those of `eb0381fa`, so the four that 358 lists as less strict still are. In history two of them are strict again, and two others were changed after they failed:
the setup of `the_ends_of_ranges…`, which hung, and `formats::behind_postgres`, which had to apply the catalog's patches.

On `c53f2789`, which was taken back, all 13 [outside runs](430-the-last-outside-check.md) held. So did 30 minutes of each long run, and 90 s of each fuzz target. On earlier builds 13 of 15 held: seed 224006 met the second kept copy in the present code, and 233002 the known issue after a restore.
In one run, `c53f2789` drained the WAL at 0.60 to 4.3 times a standby's replay, with only `jsonb` under 1. Its worst lag behind the application was 91 to 133 ms in three.
