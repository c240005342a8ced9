# What the fixes cost

- **Topic:** Accounts

`f6fbb40`, before the fixes, and `9e84e1cc` took turns, the older first, three times each. Nothing was tuned, and every run is here.
Commits after `9e84e1cc` were not measured.

- **One voter, which is the default, makes 31% fewer small commits,** and each takes half a millisecond longer.
- **Three voters make about 6% fewer, flat out.** The first three runs said 20%, but varied by more than that; five more said 6%.
- **Behind PostgreSQL, flat out, the worst lag is 11% longer,** and was longer in every run.
- For the job, the worst lag beside it, TPC-H and a failover, the two commits' ranges overlap.

The load and all the nodes shared one virtual machine that ran nothing else: 32 AMD EPYC cores, 126 GiB and one disk. Its host had other tenants.
Each run had new data and one replica. Every answer was right, and the nights with a job held their rates. Cells list the runs in the order in which
they were made. A median that is worse by more than a quarter is in bold.

## Three voters

Flat out is 8 s on 64 connections, with 16 transactions in flight on each. The 20,000 a second are on 256 connections, with one in flight.

| | `f6fbb40` | `9e84e1cc` | Median and range of each | Change |
|---|---|---|---|--:|
| **Flat out** | | | | |
| Thousands a second | 157.7, 150.6, 97.7 | 120.3, 153.7, 106.3 | 150.6 (97.7 to 157.7); 120.3 (106.3 to 153.7) | −20% |
| Median latency, ms | 5.88, 6.05, 9.34 | 7.56, 6.06, 8.82 | 6.05 (5.88 to 9.34); 7.56 (6.06 to 8.82) | +25% |
| p99 latency, ms | 18.1, 19.8, 29.4 | 25.4, 18.4, 26.1 | 19.8 (18.1 to 29.4); 25.4 (18.4 to 26.1) | **+28%** |
| Worst lag, ms | 33, 28, 25 | 22, 28, 20 | 28 (25 to 33); 22 (20 to 28) | −21% |
| **20,000 a second, and a flat-out job of 3M rows** | | | | |
| Median latency before the job, ms | 2.59, 2.78, 2.92 | 2.89, 2.65, 2.91 | 2.78 (2.59 to 2.92); 2.89 (2.65 to 2.91) | +4% |
| Its p99, ms | 6.7, 9.8, 25.3 | 6.3, 10.5, 7.2 | 9.8 (6.7 to 25.3); 7.2 (6.3 to 10.5) | −27% |
| Median latency during the job, ms | 3.27, 3.52, 3.53 | 3.57, 3.51, 3.40 | 3.52 (3.27 to 3.53); 3.51 (3.40 to 3.57) | 0% |
| Its p99, ms | 13.9, 17.0, 16.0 | 14.9, 16.8, 17.8 | 16.0 (13.9 to 17.0); 16.8 (14.9 to 17.8) | +5% |
| The job, s | 23.1, 28.1, 26.2 | 27.7, 27.7, 27.7 | 26.2 (23.1 to 28.1); 27.7 (27.7 to 27.7) | +6% |
| p99 lag, ms | 6.1, 6.8, 6.8 | 6.4, 6.8, 7.0 | 6.8 (6.1 to 6.8); 6.8 (6.4 to 7.0) | 0% |
| Worst lag, ms | 21, 21, 14 | 14, 19, 32 | 21 (14 to 21); 19 (14 to 32) | −10% |
| The job visible after, ms | 17, 24, 23 | 23, 20, 36 | 23 (17 to 24); 23 (20 to 36) | 0% |
| The leader's processor time, s | 265, 304, 293 | 325, 309, 314 | 293 (265 to 304); 314 (309 to 325) | +7% |

The flat-out rates say little: during the three slowest runs, of four minutes with all their loads, the machine waited 29 to 58 s for its host's processors, and in the others 4 to 11 s.
So these two loads were run again, five times each, on another machine of the same kind, which waited 1 to 13 s.

| | `f6fbb40` | `9e84e1cc` | Median and range of each | Change |
|---|---|---|---|--:|
| **Flat out** | | | | |
| Thousands a second | 146.0, 162.1, 149.6, 155.4, 159.9 | 128.6, 148.6, 145.9, 148.7, 143.0 | 155.4 (146.0 to 162.1); 145.9 (128.6 to 148.7) | −6% |
| Median latency, ms | 6.33, 5.65, 5.93, 6.01, 5.78 | 7.42, 6.13, 6.13, 6.12, 6.33 | 5.93 (5.65 to 6.33); 6.13 (6.12 to 7.42) | +3% |
| p99 latency, ms | 19.2, 18.4, 23.1, 16.6, 18.6 | 20.5, 21.2, 20.0, 20.8, 20.4 | 18.6 (16.6 to 23.1); 20.5 (20.0 to 21.2) | +10% |
| Worst lag, ms | 22, 23, 29, 19, 25 | 19, 22, 30, 26, 25 | 23 (19 to 29); 25 (19 to 30) | +9% |
| **20,000 a second, and the job** | | | | |
| Median latency before the job, ms | 2.83, 2.56, 2.72, 2.82, 2.79 | 2.87, 2.84, 2.74, 2.77, 2.91 | 2.79 (2.56 to 2.83); 2.84 (2.74 to 2.91) | +2% |
| Its p99, ms | 7.0, 6.0, 6.4, 7.1, 7.6 | 9.7, 9.4, 8.3, 5.8, 21.9 | 7.0 (6.0 to 7.6); 9.4 (5.8 to 21.9) | **+34%** |
| Median latency during the job, ms | 3.55, 3.39, 3.37, 3.47, 3.38 | 3.34, 3.40, 3.38, 3.31, 3.35 | 3.39 (3.37 to 3.55); 3.35 (3.31 to 3.40) | −1% |
| Its p99, ms | 14.0, 12.9, 14.6, 20.7, 16.1 | 16.7, 16.9, 17.0, 17.7, 16.5 | 14.6 (12.9 to 20.7); 16.9 (16.5 to 17.7) | +16% |
| The job, s | 26.6, 25.5, 25.2, 26.7, 23.8 | 26.2, 25.7, 25.9, 25.8, 26.1 | 25.5 (23.8 to 26.7); 25.9 (25.7 to 26.2) | +2% |
| p99 lag, ms | 6.7, 6.4, 6.8, 6.9, 6.5 | 6.6, 6.7, 6.8, 6.4, 6.7 | 6.7 (6.4 to 6.9); 6.7 (6.4 to 6.8) | 0% |
| Worst lag, ms | 14, 28, 32, 14, 15 | 21, 21, 21, 23, 15 | 15 (14 to 32); 21 (15 to 23) | **+40%** |
| The job visible after, ms | 27, 31, 24, 23, 21 | 22, 23, 22, 22, 22 | 24 (21 to 31); 22 (22 to 23) | −8% |
| The leader's processor time, s | 315, 277, 285, 296, 275 | 309, 298, 297, 299, 296 | 285 (275 to 315); 298 (296 to 309) | +5% |

The newer commit was slower flat out in each of these five pairs, by 2 to 12%, and its leader took about 5% more processor time for the night with the job.
We did not find out which fix does that. The p99 before the job and the worst lag are worse by over a quarter here, but were better in the first three runs.

## One voter

Flat out for 8 s, on 64 connections with one transaction in flight on each, so that the rate follows the latency.

| | `f6fbb40` | `9e84e1cc` | Median and range of each | Change |
|---|---|---|---|--:|
| Thousands a second | 55.3, 52.6, 46.4 | 36.4, 40.4, 35.9 | 52.6 (46.4 to 55.3); 36.4 (35.9 to 40.4) | **−31%** |
| Median latency, ms | 1.09, 1.14, 1.28 | 1.65, 1.49, 1.68 | 1.14 (1.09 to 1.28); 1.65 (1.49 to 1.68) | **+45%** |
| p99 latency, ms | 2.6, 3.1, 3.6 | 4.5, 3.7, 3.9 | 3.1 (2.6 to 3.6); 3.9 (3.7 to 4.5) | **+26%** |
| Worst lag, ms | 9, 11, 10 | 10, 7, 7 | 10 (9 to 11); 7 (7 to 10) | −30% |

The likely cause is that a lone voter now [syncs twice](bugs/lone-voter-drops-a-damaged-tail.md) for each group of commits, so that it can tell a damaged
end of its WAL from a torn write. It took less processor time than before, 71 to 72 s against 85 to 86, so it waits; and three voters, who make
the second sync in the background, do not show it. We did not measure that fix alone.

## Behind PostgreSQL

PostgreSQL 18.7, read through `pgoutput`. The rate, the latencies and the job's time are PostgreSQL's own, with Freshet following it.
`--read wal` was not measured.

| | `f6fbb40` | `9e84e1cc` | Median and range of each | Change |
|---|---|---|---|--:|
| **Flat out** | | | | |
| Thousands a second | 24.1, 22.2, 24.6 | 22.2, 25.1, 26.0 | 24.1 (22.2 to 24.6); 25.1 (22.2 to 26.0) | +4% |
| Median latency, ms | 25.3, 27.7, 24.6 | 27.9, 24.1, 23.3 | 25.3 (24.6 to 27.7); 24.1 (23.3 to 27.9) | −5% |
| p99 latency, ms | 200, 211, 192 | 220, 193, 184 | 200 (192 to 211); 193 (184 to 220) | −4% |
| Worst lag, s | 3.83, 3.87, 3.78 | 4.24, 4.04, 4.46 | 3.83 (3.78 to 3.87); 4.24 (4.04 to 4.46) | +11% |
| **5,000 a second, and a flat-out job of 1.5M rows** | | | | |
| Median latency before the job, ms | 1.92, 1.71, 1.83 | 1.87, 1.93, 1.78 | 1.83 (1.71 to 1.92); 1.87 (1.78 to 1.93) | +2% |
| Its p99, ms | 4.2, 4.2, 4.6 | 6.1, 4.6, 4.8 | 4.2 (4.2 to 4.6); 4.8 (4.6 to 6.1) | +14% |
| Median latency during the job, ms | 2.06, 1.96, 2.19 | 2.28, 2.12, 1.95 | 2.06 (1.96 to 2.19); 2.12 (1.95 to 2.28) | +3% |
| Its p99, ms | 10.4, 12.0, 12.4 | 13.3, 12.5, 12.7 | 12.0 (10.4 to 12.4); 12.7 (12.5 to 13.3) | +6% |
| The job, s | 22.4, 22.3, 25.5 | 28.0, 23.6, 21.5 | 22.4 (22.3 to 25.5); 23.6 (21.5 to 28.0) | +5% |
| Median lag, ms | 12.7, 14.0, 21.1 | 19.5, 20.0, 18.5 | 14.0 (12.7 to 21.1); 19.5 (18.5 to 20.0) | **+39%** |
| p99 lag, ms | 193, 436, 418 | 102, 192, 651 | 418 (193 to 436); 192 (102 to 651) | −54% |
| Worst lag, ms | 218, 469, 439 | 120, 219, 669 | 439 (218 to 469); 219 (120 to 669) | −50% |
| The job visible after, ms | 137, 60, 415 | 54, 87, 99 | 137 (60 to 415); 87 (54 to 99) | −36% |
| The source's processor time for the decoder, s | 32, 32, 36 | 41, 35, 32 | 32 (32 to 36); 35 (32 to 41) | +9% |

Flat out, both commits fall seconds behind within 8 s. The median lag of the night with the job is 39% longer, but all three of its runs
lie within the older commit's range, so three runs do not tell whether a fix costs that.

## TPC-H

Scale 1, on a replica with its defaults behind that PostgreSQL, 15 s after its first copy. Times are geometric means over the 22 queries, and
all answers were PostgreSQL's. A write updates a random order and one of its lines.

| | `f6fbb40` | `9e84e1cc` | Median and range of each | Change |
|---|---|---|---|--:|
| The first copy, s | 9.9, 9.3, 10.4 | 10.4, 10.2, 9.6 | 9.9 (9.3 to 10.4); 10.2 (9.6 to 10.4) | +3% |
| First run of each query, ms | 59.4, 55.1, 59.8 | 62.9, 67.9, 53.7 | 59.4 (55.1 to 59.8); 62.9 (53.7 to 67.9) | +6% |
| The better of two more, ms | 49.9, 45.1, 52.0 | 53.3, 58.3, 45.4 | 49.9 (45.1 to 52.0); 53.3 (45.4 to 58.3) | +7% |
| Once more at 100 writes a second, ms | 56.1, 44.7, 58.6 | 53.1, 61.0, 55.7 | 56.1 (44.7 to 58.6); 55.7 (53.1 to 61.0) | −1% |

The query that lost most is Q12, with 35, 26 and 46 ms before, and 44, 53 and 31 now.

## A failover

Three voters, under 10,000 small transactions a second. In each run the leader was killed and started again three times, and then paused once,
about 6 s apart. A client asked each voter fifty times a second whether it took writes. The time is from the signal to its first commit on another voter.

| | `f6fbb40` | `9e84e1cc` | Median and range of each | Change |
|---|---|---|---|--:|
| Killed, s | 1.17, 1.08, 1.25; 1.02, 1.20, 1.32; 1.08, 1.30, 1.32 | 1.18, 1.15, 1.20; 1.28, 1.04, 1.14; 1.06, 1.14, 1.02 | 1.20 (1.02 to 1.32); 1.14 (1.02 to 1.28) | −5% |
| Paused, s | 1.42, 1.25, 1.11 | 1.18, 1.05, 1.03 | 1.25 (1.11 to 1.42); 1.05 (1.03 to 1.18) | −16% |
| Worst lag, ms | 12, 13, 624 | 15, 20, 15 | 13 (12 to 624); 15 (15 to 20) | +15% |

All three voters were up before each fault. While one is down, [a restart of another stops writes](../docs/primary.md), which these runs do not show.

## The commands

With `FRESHET` naming each commit's binary in turn:

```sh
flat=(--rate 0 --jobs 0 --before 8 --after 1)
scripts/night.sh 'freshet:--voters 3' 1 "${flat[@]}"
scripts/night.sh freshet 1 "${flat[@]}" --pipeline 1
scripts/night.sh 'freshet:--voters 3' 1 --rate 20000 --connections 256 --pipeline 1 --job-rows 3000000 --before 8 --after 2
scripts/night.sh pg-freshet:max_wal_size=6GB 1 "${flat[@]}"
scripts/night.sh pg-freshet:max_wal_size=6GB 1 --rate 5000 --job-rows 1500000 --before 5 --after 2

# The load beside the failovers. The same `cluster up` starts a killed voter again.
$FRESHET cluster up --dir $DIR --voters 3 --replicas 1 --detach
$FRESHET bench --primary "$(jq -r .write_url $DIR/cluster.json)" --replica 127.0.0.1:7401 \
    --jobs 0 --customers 100000 --rate 10000 --before 27 --after 1
```

The client that timed the failovers and the script for TPC-H are not in this repository. TPC-H's data and queries came from DuckDB 1.5.5.
