# After the fourth fixes

- **Topic:** Testing

*This was the status at `e9b31387`. All that it calls unreleased or unfinished passed at `6b3d3177`.*

The work since `794afb5a` mends lost rows, wrong answers and leaks, and makes the tests quicker and steadier. No speed work has begun.
[448](448-after-the-third-fixes.md) has the state before, and [440](440-the-fourth-stage.md) the measurements of speed.

**None of it has passed a whole run, so none of it is released.** The last run failed `wal::spared_copies::a_copy_meets_a_new_label_before_the_stream_does`, which gave up
waiting for the copy. It passed in the three runs before. The cause is not traced, and may be the product's.

**A first attempt at all this was lost.** It never passed the tests, and `794afb5a` itself then failed three by chance. Everything here was written again.

## Bugs

**88 are open with [an expected failure](bugs/README.md),** from 100. Of the 36 that lost data, answered wrongly or leaked, 21 are closed, two of them only in part.
Eleven are stated limits. These four should have been mended, and are not:

- [`pg_surgery` with `pgoutput`](bugs/pgoutput-misses-changes-by-pg-surgery.md), and [a decoder that has lost every trace](bugs/decoder-that-loses-every-trace-forgets-its-exclusions.md), are only narrower.
- [A stream of 0.1.0](bugs/upgraded-stream-spools-a-job-that-enables-row-security.md) and [the late catalog](bugs/comments-and-indexes-reach-the-catalog-late.md) are as they were.

| Family | Entry | Left |
|---|---|---|
| Failovers, restores and waits | 450, 451 | The outside cases ran once, not three times. The new tests were not seen to fail. Only five older tests have a silent death, and none a late standby. With one host, waits cost the source up to 50 logins a second |
| Rows must add up | 460 | `lapses.rs` stays, with its three false alarms, since it prevents what a count only notices. Tables that format 9 copied are not counted. A busy table's copy holds one snapshot for a whole scan |
| Extensions, exclusions, held copies | 470 to 472 | `verify` does not read through the planner. Unknown extensions have no net. `create_hypertable` fails on a published table |
| Backups and dumps | 480 | A dump under another application name skips unlogged rows. Dumps without sequences, and the doubt after a restart, were not tried. The new tests of unlogged rows and core dumps were not run on the old code |
| Login triggers, rights, names | 490 to 492 | Six of 446 invalid statements are answered. A calling function's handler misses errors of planning |
| Harm to the source | | Not begun, but for the sender that crashed |

**The worst open bugs.** Rows that `CLUSTER` drops on the source stay on replicas behind `pgoutput`, for good ([one](bugs/rows-that-cluster-loses-stay-on-replicas.md),
[two](bugs/rows-that-cluster-drops-stay-on-replicas.md)). [A repeated key is folded until the next count](bugs/repeated-key-is-folded-until-the-next-count.md). `794afb5a` has all three.

**The fixes caused twelve bugs that tests found.** Three are mended, among them `pg_restore` beside an exclusion. Nine are in the known issues; the worst is that
[usual login triggers keep every role out](bugs/usual-login-triggers-keep-every-role-out.md). Three are delays. The last has a fix, whose effect is not measured:

| Delay | Now | At `794afb5a` |
|---|--:|--:|
| Reads while a small table is counted after `REINDEX CONCURRENTLY` | 145 to 283 ms | 12 ms |
| A restart of the source, with a collated key | 1.3 s | 0.3 s |
| A wait that spans a reconnection | 1.2 s | 0.3 s |

Also new, and with no test: `1x` fails behind PostgreSQL 14, `LOCK` is denied to a role that may only write, and a cast to an array of `cardinal_number` is refused.
Older, and with no test: 1,200 stalled clients take a primary to 336 MB of 256.

## Tests

One queue runs all tests (500), `make one`, `make documents` and `make check` exist, and tree walks go through two adapters. The README has about 920 words.

| Whole run | Machine | Build | Tests | Result |
|---|---|--:|--:|---|
| `85401dc6` | Load 100 to 160 | 12 min | 30 min | 1 of 3,187 failed, by a race in its set-up |
| `9a8274d1` | Load 85 to 125 | 8 min | 19 min | 3 of 3,280 failed, each outdated by a fix |
| `936ddb11` | Nothing else | 3.5 min | 14 min | 1 of 3,297 failed, by a race in its set-up |
| `e9b31387` | Nothing else | 3 min | 15 min | 1 of 3,303 failed, untraced |

Not shown: 12 minutes warm and 20 cold, three clean runs, and a result within 60 s of an edit. No `Sometimes` marker has become a pause point, and there are five more.

**Tests that were changed after they failed.** [506](506-changed-tests-reviewed.md) is an independent, model-run review of those up to `9a8274d1`.

- Limits now stretch with the machine's load, up to twice (505). The review found four tests in which a timer of the product's could then pass. Their fixed limits are back.
- The random loads run no `CLUSTER` after a rollback to a savepoint. That narrows them around an open bug, which has a test of its own.
- A test of takeovers holds its writers during a restart. That hides a false warning of lost commits, which has no test.
- Two tests of restores no longer exercise what they did. Five tests of failovers have a silent death in the place of a crash.
- Not reviewed: a test that counts a decoder's writes now waits until its log's spare segment is filled. Those 64 MB of zeros fell into its window in 1 of 64 runs, and in none of 200 since.
  Nor these: a test behind a lone standby sets `max_source_silence = 0`, a test of dumps repeats `REINDEX`, a test of the source's log matches less of a query's text, and a new test of dumps expects other words.

## Promises

A model-run check that recorded clients found no promise broken on `9a8274d1`: ten runs, 113,850 commits and 207 faults, behind PostgreSQL 15 and 18 and the built-in primary.
The runs were short, and behind PostgreSQL they judge about 26 of 129 promises. Three small fixes came later. One run of `794afb5a` is undecided: PostgreSQL stopped answering after a restart.
An upgrade from `794afb5a` with a job open cost no copy, once behind each front end. `make upgrade` was not run, and format 10 has no samples.

## What the fixes cost

`794afb5a` and `936ddb11` ran in turn, three times, on 32 idle cores behind PostgreSQL 18: 15,000 small transactions a second beside four jobs, with 2 million rows.
Every answer was right, and `make demo` passes. **With the WAL the fixes may cost something,** which is not traced.

| Each of three runs | `794afb5a` | `936ddb11` |
|---|---|---|
| Worst lag with the WAL, ms | 52, 59, 60 | 90, 45, 85 |
| The source's p99 with the WAL, ms | 175, 26, 52 | 213, 181, 220 |
| The jobs' rate with the WAL, thousand rows a second | 134, 142, 133 | 129, 134, 127 |
| Worst lag with `pgoutput`, s | 6.1, 5.6, 5.0 | 5.5, 5.9, 6.0 |
| A standby's worst lag, ms | 241, 183, 240 | 265, 196, 233 |
| The source's p99 beside a standby, ms | 3,924, 521, 124 | 139, 38, 266 |

Median lag is the same, at 5.5 ms. Three kinds of short query showed no clear change, in runs that were cut short.

## Unfinished

The branch `later` has both of these, merged with all the rest. Clippy passes on it, as do 357 runs of the tests of the WAL, recovery, exclusions, counts and takeovers.

| Part | Has | Needs |
|---|---|---|
| Layout | `sql` as four crates, with a largest import cycle of 13 files in place of 75, and a test of cycles | A whole run, and the rate of short queries |
| Catalog | A checkpoint of the catalog that survives restarts, takeovers and failovers. In one small, crowded run replicas were fresh in 0.4 s, and 2.9 s after a failover, with no copy | A whole run. Four mends by reading have no test. Polling is still the fallback. Its entry 520 lists the rest |

Throughput, reads, statements, managed services, scale and whole servers are not begun.
