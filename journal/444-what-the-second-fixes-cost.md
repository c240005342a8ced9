# What the second fixes cost

- **Topic:** Accounts

`154e4b65` and `dbc61b08` were timed in turn, three times each with no warm-up, on an otherwise idle machine of 32 cores, behind PostgreSQL 19 with the default front end.
The loads are those of [441](441-what-the-first-fixes-cost.md), 3 to 4% larger, and the new build has the first fixes too. The data was made anew for each run, from the same seeds as before.
The small commits choose customers unevenly, the short queries choose keys evenly beside bursts of writes, and the copy has random keys.
Every check passed: counts and sums after the jobs and the copy, and 480 answers to short queries in each run.

| | `154e4b65` | `dbc61b08` |
|---|---|---|
| Worst lag beside four jobs of 310,000 rows and 15,000 commits offered a second, ms | 87, 83, 40 | 45, 104, 36 |
| Usual lag, ms | 5.6, 5.7, 6.7 | 6.0, 5.8, 6.4 |
| The source's small commits during the jobs, thousands a second | 13.4, 15.0, 13.8 | 14.6, 14.8, 14.0 |
| Their p99, ms | 1,277, 298, 1,136 | 418, 546, 848 |
| The source's jobs, thousands of rows a second | 110, 106, 96 | 103, 100, 98 |
| Four kinds of short query on 520,000 orders, over a standby's rate | 0.96, 0.91, 0.93 | 0.95, 0.94, 0.97 |
| The worst kind (a tenant's 30 days, prepared), thousands a second | 11.7, 14.8, 12.7 | 13.6, 11.3, 9.4 |
| The same, over a standby's rate | 0.39, 0.44, 0.42 | 0.42, 0.34, 0.37 |
| A first copy of 521 MB with UUID keys, MB/s | 139, 145, 147 | 148, 139, 132 |
| The replica's peak during it, MB | 352, 332, 351 | 356, 339, 341 |
| 200 calls of `WAIT FOR LSN` for a position that the replica has, ms in all | 41, 85, 81 | 4,205, 4,205, 4,215 |
| The median call, ms | 0.19, 0.16, 0.15 | 21.2, 21.1, 21.2 |
| The p99, ms | 0.47, 0.63, 0.66 | 22.2, 22.3, 22.5 |
| The slowest, ms | 1.1, 47.8, 38.3 | 22.7, 23.3, 22.8 |
| Time that the cores waited for the host, in all, s | 26, 5, 47 | 23, 27, 106 |

Only the waits have ranges that do not overlap. The two things that were worse in every run of 441 were each worse in two runs of three.
The replica's memory now looks like noise, since the old build reached 352 MB too. The worst kind of query is not cleared: its median is 11% lower,
and it has been slower in five of the six pairs of runs here and in 441.

The host was contended in all runs but the old build's second, and most in the new one's third. The runs are short, and each kind of query ran for 0.4 s,
so a cost of 10% could be hidden, and these figures cannot be compared with those of the manual.

## Waits in a row take 21 ms each

The calls were bare, and came one after another on one connection, with an idle source on the same machine. Each answered `success`.
One session now gets through 48 a second, where it had 2,400 to 4,900. `SELECT 1` on that connection took 0.1 to 0.3 ms on the old build, and 0.1 ms on the new.

Each wait now has the source confirm its history. By the code, the 21 ms are not that round trip but `QUESTION_GAP_MIN` in `crates/replica/src/confirmations.rs`:
a replica asks at most once in 20 ms, and a wait needs a question that left after it began. So calls in a row pay the whole gap. A lone wait should pay only the round trip,
and waits of many sessions share a question. The manual's section on fresh reads names the round trip, but not the gap.

The lag above is not measured with that statement. The meter commits a heartbeat every 5 ms and polls for it with a `SELECT` every 2 ms, so the lag leaves this cost out.

## Short queries that were slower in every pair of runs

Four of the twelve timings were, by 4 to 7% in the median. The standby was slower in the same runs, by 2 to 9%, so the host may be the cause. It has not been traced.

| Thousands a second, and the standby's in brackets | `154e4b65` | `dbc61b08` |
|---|---|---|
| By key, prepared | 81 (82), 84 (85), 78 (76) | 78 (74), 79 (75), 74 (64) |
| By key, as text | 81 (62), 79 (64), 79 (58) | 72 (58), 77 (57), 73 (50) |
| A customer's latest 20, prepared | 69 (77), 69 (78), 69 (75) | 67 (73), 61 (67), 64 (77) |
| A join on UUIDs, as text | 70 (29), 73 (32), 74 (28) | 68 (31), 72 (29), 59 (27) |

Not timed: a lone wait, waits from many sessions, over a long link or behind a standby, and a wait for a `freshet_position()`, which needs no round trip.
