# What the third fixes cost

- **Topic:** Accounts

`154e4b65` and `9259e04f` were timed in turn, three times each with no warm-up, on an otherwise idle machine of 32 cores (AMD EPYC), behind PostgreSQL 19 with the default front end.
The loads are those of [444](444-what-the-second-fixes-cost.md), 3 to 4% larger, and the new build has the first and second fixes too. The data was made anew for each run.
The small commits choose customers unevenly, the short queries choose keys evenly beside bursts of writes, and the copy has random keys.
No part failed, and every check passed: counts and sums after the jobs and the copy, 480 answers to short queries in each run, and `success` from every wait.

| | `154e4b65` | `9259e04f` |
|---|---|---|
| Worst lag beside four jobs of 320,000 rows and 15,000 commits offered a second, ms | 66, 78, 35 | 98, 66, 55 |
| Usual lag, ms | 5.7, 5.7, 5.4 | 5.5, 5.8, 5.5 |
| The source's small commits during the jobs, thousands a second | 15.0, 14.6, 15.0 | 13.6, 14.3, 15.0 |
| Their p99, ms | 104, 412, 96 | 1,147, 596, 115 |
| The source's jobs, thousands of rows a second | 113.3, 99.7, 111.4 | 98.6, 99.7, 110.7 |
| Four kinds of short query on 540,000 orders, over a standby's rate (geometric mean) | 0.89, 0.92, 0.89 | 0.91, 0.91, 0.90 |
| The worst kind (a tenant's 30 days), prepared, thousands a second | 12.2, 12.5, 13.6 | 13.0, 12.6, 11.0 |
| The same as text | 11.5, 10.9, 14.5 | 10.1, 12.3, 10.2 |
| A first copy of 541 MB with UUID keys, MB/s | 154, 144, 153 | 148, 148, 139 |
| The replica's peak during it, MB | 333, 333, 338 | 338, 338, 337 |
| The decoder's peak, MB | 63, 60, 65 | 66, 66, 66 |
| The source's processor time for it, to the nearest second | 7, 7, 7 | 8, 8, 8 |
| 200 bare calls of `WAIT FOR LSN` in a row, for a position that the replica has, ms in all | 34, 31, 34 | 4,192, 4,202, 4,194 |
| The median call, ms | 0.15, 0.13, 0.15 | 21.1, 21.2, 21.2 |
| The slowest, ms | 1.2, 0.9, 0.6 | 23.1, 22.7, 22.7 |
| Time that the cores waited for the host, in all, s | 10, 40, 5 | 57, 25, 11 |

## What it shows

- Waits in a row still take 21 ms each, as in 444, so one connection gets through 48 a second. `QUESTION_GAP_MIN` is still 20 ms. `SELECT 1` took 0.1 ms on both builds.
- The worst lag has a median of 66 ms on both. None of the twelve timings of short queries was slower in all three pairs of runs.
  The prepared query that 444 did not clear has medians of 12.5 and 12.6. As text, its median is 11% lower. The copy's is 3% lower. The ranges overlap in both.
- The source's p99 was worse in every pair, with medians of 104 and 596 ms. Its jobs were slower in every pair too, though twice by under 1%.
  On both builds the p99 rises with the wait for the host, and in 444 the old build had the worse median. So the host may be the cause. It has not been traced.
- Beside the waits, two ranges in the table do not overlap, both in the copy: the decoder's peak, by 3 MB in the median, and the source's processor time, by a step that rounding may exaggerate. Neither has been traced.

## What it does not show

The host was contended, most in the new build's first run and the old one's second. The runs are short: the copy took under 4 s, and each kind of query ran for 0.4 s.
So a cost of 10% could be hidden, and these figures cannot be compared with those of the manual. They are for the three rounds of fixes together, not the third alone.
The lag is measured by polling with a `SELECT`, so it leaves the waits' cost out.

Not timed: `--read pgoutput`, the built-in primary, a standby as the source, short queries on uneven keys, a lone wait, and waits from many connections.
