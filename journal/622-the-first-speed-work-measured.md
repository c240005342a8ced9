# The first speed work, measured

- **Topic:** Testing

`794afb5a` and `54e2e7fa` ran in turn, three times, in the shipped profile on an idle machine of 32 cores (AMD EPYC). Each cell lists the three runs. Every checked answer was right.
The loads came from programs that are not in this repository. They ran side by side, on cores of their own, each beside a physical standby:

| Load | Cores | Source | Files |
|---|--:|---|---|
| `drain`: a backlog of each of seven shapes, through the physical WAL | 16 | PostgreSQL 18.7 | On disk |
| `awkward-reads`: 34 kinds of read | 8 | 18.7 | In memory |
| `floor`: lag, waits and costs at low rates; then `short-queries`: four kinds over 2 million orders | 8 | 19 beta; 18.7 | In memory |

The host disturbed the second run of `794afb5a`: its processors waited 292 s, and at most 19 in the others.

| | Target | `794afb5a` | `54e2e7fa` |
|---|--:|---|---|
| Draining, times the standby's rate, geometric mean | 5 | 1.06, 0.94, 0.97 | 2.17, 2.30, 2.34 |
| Steady awkward reads, times the standby's time | 1.3 | 8.9, 7.1, 8.8 | 3.4, 3.3, 3.4 |
| Reads during events | 2 | 6.0, 7.1, 6.6 | 5.1, 5.1, 4.7 |
| The worst kind | 10 | 1,325, 545, 1,035 | 658, 444, 661 |
| A commit and its wait on a quiet source, ms | 3 | 103, 103, 103 | 6.3, 4.8, 4.9 |
| A source's core at 200 commits a second, % | 6 | 11.6, 15.4, 15.0 | 8.9, 7.7, 7.3 |
| Short queries, times the standby's rate | 1.5 | 1.46, 1.31, 1.46 | **1.30, 1.25, 1.33** |

**Some things got worse, and none of that is traced.** Prepared short queries cost up to 20% more. The suspects are the record of statements, the scheduler's clocks and the check of a plan's names.
A swapped table's p99 rose by half. At 2,000 commits a second lag halved, but the decoder and the replica take nearly twice the processor time, and a lone wait twice as long.

## Every figure

### drain

| | Rate over the standby's: 794afb5a | 54e2e7fa | WAL MB/s: 794afb5a | 54e2e7fa |
|---|---|---|---|---|
| small | 1.12, 0.99, 1.07 | 2.54, 2.87, 2.32 | 136, 110, 140 | 318, 330, 264 |
| update | 2.92, 2.54, 1.39 | 4.20, 5.24, 4.11 | 420, 404, 371 | 1129, 1186, 1163 |
| copy | 0.61, 0.80, 0.69 | 1.73, 1.80, 2.03 | 109, 122, 132 | 337, 391, 433 |
| uuid | 1.64, 1.08, 1.90 | 2.14, 2.09, 2.79 | 211, 172, 253 | 326, 321, 324 |
| wide | 0.36, 0.30, 0.34 | 1.22, 1.17, 1.22 | 84, 78, 81 | 317, 311, 317 |
| jsonb | 0.42, 0.39, 0.38 | 0.86, 0.92, 1.12 | 130, 113, 115 | 265, 281, 292 |
| indexed | 3.06, 2.62, 3.19 | 5.48, 5.51, 5.17 | 720, 659, 816 | 1464, 1393, 1366 |
| geometric mean | 1.06, 0.94, 0.97 | 2.17, 2.30, 2.34 | 194, 177, 201 | 467, 481, 475 |

### awkward-reads (means for steady kinds; p99s from `quiet` on)

| | Time over the standby's: 794afb5a | 54e2e7fa | Freshet's ms: 794afb5a | 54e2e7fa |
|---|---|---|---|---|
| by-key | 0.9, 0.9, 0.9 | 1.1, 1.1, 1.0 | 0.182, 0.18, 0.175 | 0.2, 0.207, 0.197 |
| by-index | 1.5, 1.5, 1.4 | 1.4, 1.3, 1.4 | 0.292, 0.296, 0.293 | 0.284, 0.282, 0.291 |
| many-schemas | 1.4, 1.3, 1.4 | 1.3, 1.4, 1.4 | 0.323, 0.336, 0.327 | 0.327, 0.373, 0.359 |
| under-a-policy | 1.5, 1.4, 1.5 | 1.6, 1.6, 1.5 | 0.428, 0.406, 0.436 | 0.468, 0.489, 0.433 |
| by-key-beside-ddl | 7.1, 9.9, 6.6 | 1.0, 1.0, 1.1 | 1.08, 1.7, 1.11 | 0.179, 0.165, 0.191 |
| many-schemas-beside-ddl | 7.2, 8.2, 7.9 | 1.5, 1.7, 1.3 | 1.97, 2.15, 1.95 | 0.348, 0.405, 0.348 |
| by-key-beside-slow-reads | 36.8, 15.8, 43.1 | 0.4, 0.4, 0.4 | 16.9, 25.7, 21.3 | 0.167, 0.178, 0.183 |
| rows-written-together | 2.8, 2.5, 3.5 | 3.8, 3.8, 3.7 | 0.656, 1.67, 0.755 | 0.821, 0.836, 0.802 |
| covering-index | 3.7, 3.6, 3.0 | 2.2, 2.1, 2.2 | 1.47, 3.87, 1.31 | 0.913, 0.982, 0.936 |
| two-indexes | 2.3, 2.8, 3.1 | 0.7, 0.6, 0.6 | 3.51, 6.56, 4.53 | 0.989, 0.954, 0.915 |
| rows-from-small-commits | 7.0, 4.6, 5.5 | 5.1, 4.5, 4.5 | 2.31, 3.77, 1.56 | 2.04, 1.79, 1.74 |
| spread-of-a-join | 21.5, 15.3, 20.4 | 21.6, 22.3, 23.9 | 8.47, 13.8, 8.03 | 9.63, 10.2, 9.88 |
| running-total | 14.0, 13.0, 17.5 | 17.7, 18.4, 17.1 | 2.89, 6.94, 3.43 | 3.94, 3.89, 3.48 |
| filled-gaps | 116.1, 70.6, 104.6 | 138.8, 129.4, 116.8 | 26.4, 36.7, 30.8 | 34.4, 32.3, 32.1 |
| latest-of-each | 29.1, 18.2, 28.2 | 22.6, 21.8, 30.3 | 116, 182, 140 | 149, 155, 151 |
| small-table | 3.9, 3.4, 3.5 | 4.0, 4.1, 4.2 | 1.13, 2.76, 1.2 | 1.54, 1.82, 1.7 |
| some-wide-rows | 582.3, 292.7, 513.7 | 657.7, 444.2, 661.0 | 85.1, 136, 85.4 | 116, 112, 120 |
| join-order | 8.1, 6.0, 7.2 | 7.8, 8.7, 7.3 | 3.68, 7.1, 3.28 | 4.13, 5.19, 3.62 |
| all-partitions | 1.4, 1.6, 1.2 | 1.5, 1.6, 1.5 | 4.14, 7.73, 2.7 | 5.76, 5.02, 3.04 |
| latest-of-partitions | 6.4, 6.3, 8.7 | 9.6, 11.3, 9.1 | 37, 67.2, 35.3 | 49.5, 43.9, 33.3 |
| trigram | 28.9, 11.3, 32.1 | 0.7, 0.7, 0.7 | 18.6, 24.7, 16.5 | 0.867, 0.437, 0.355 |
| full-text | 981.7, 492.2, 783.7 | 1.3, 1.4, 1.1 | 277, 312, 186 | 0.425, 0.377, 0.285 |
| gist | 1325.2, 545.5, 1034.9 | 1.3, 1.2, 1.1 | 357, 449, 278 | 0.473, 0.327, 0.324 |
| brin | 8.1, 6.6, 9.1 | 0.4, 0.4, 0.5 | 9.36, 15.3, 8.23 | 0.417, 0.433, 0.364 |
| queue-by-key | 2.3, 1.8, 2.5 | 2.4, 2.0, 4.5 | 38.6, 41.6, 37.7 | 38.4, 36.4, 43.3 |
| queue-by-index | 0.2, 0.2, 0.1 | 0.5, 0.3, 0.2 | 3.74, 0.905, 1.81 | 8.64, 0.492, 0.579 |
| hot-index | 0.0, 0.1, 0.1 | 0.0, 0.0, 0.1 | 0.271, 0.866, 0.253 | 0.217, 0.238, 0.261 |
| after-scattered-jobs | 3.7, 3.0, 3.0 | 2.2, 2.1, 2.5 | 0.857, 0.57, 0.638 | 0.475, 0.443, 0.494 |
| quiet | 0.9, 1.2, 1.2 | 1.0, 0.9, 0.8 | 3.46, 11.8, 3.95 | 3.75, 3.35, 2.87 |
| beside-a-backfill | 1.4, 1.9, 1.4 | 1.8, 1.5, 1.9 | 7.85, 30.4, 6.7 | 10.5, 7.47, 10.8 |
| busy-beside-a-backfill | 11.3, 7.5, 12.0 | 5.1, 5.4, 5.4 | 83.5, 57.3, 82.4 | 35.4, 34.5, 40.7 |
| after-a-savepoint | 0.9, 1.6, 1.2 | 0.4, 0.3, 0.2 | 34.8, 52.6, 38.4 | 15.9, 9.97, 6.66 |
| after-a-purge | 18.7, 22.3, 25.3 | 5.7, 6.9, 4.7 | 1350, 1250, 1740 | 263, 374, 253 |
| swapped-table | 165.7, 214.4, 139.1 | 329.0, 321.1, 214.1 | 983, 1490, 781 | 1390, 1590, 1300 |

### floor

| | Figure: 794afb5a | 54e2e7fa |
|---|---|---|
| 0/s: decoder, % of a core | 2.4, 2.7, 2.3 | 2.6, 2.5, 2.5 |
| 0/s: source, % of a core | 4.1, 3.9, 4.0 | 2.1, 3.0, 3.4 |
| 0/s: replica, % of a core | 2.0, 2.5, 2.0 | 2.3, 2.2, 2.3 |
| 0/s: lag, ms | 1.68, 1.85, 1.67 | 1.43, 1.17, 1.23 |
| 0/s: standby's lag, ms | 0.52, 0.54, 0.49 | 0.54, 0.49, 0.51 |
| 0/s: wait in a row, ms | 103.0, 103.1, 102.8 | 6.3, 4.8, 4.9 |
| 0/s: wait alone, ms | 130.6, 127.2, 122.5 | 6.3, 6.4, 5.6 |
| 200/s: decoder, % of a core | 6.7, 8.8, 8.7 | 10.1, 8.4, 8.3 |
| 200/s: source, % of a core | 11.6, 15.4, 15.0 | 8.9, 7.7, 7.3 |
| 200/s: replica, % of a core | 3.0, 4.2, 4.2 | 5.1, 4.3, 4.0 |
| 200/s: lag, ms | 1.40, 1.68, 1.69 | 1.01, 0.95, 1.04 |
| 200/s: standby's lag, ms | 0.37, 0.45, 0.46 | 0.48, 0.45, 0.47 |
| 200/s: wait in a row, ms | 20.2, 20.0, 20.0 | 6.6, 6.0, 4.2 |
| 200/s: wait alone, ms | 4.6, 5.4, 5.1 | 6.3, 6.2, 6.0 |
| 2000/s: decoder, % of a core | 20.1, 20.4, 19.7 | 32.0, 36.1, 35.6 |
| 2000/s: source, % of a core | 31.1, 31.0, 29.8 | 25.8, 29.6, 28.8 |
| 2000/s: replica, % of a core | 7.9, 7.4, 6.9 | 12.5, 14.8, 14.1 |
| 2000/s: lag, ms | 2.43, 2.44, 2.29 | 1.15, 1.30, 1.25 |
| 2000/s: standby's lag, ms | 0.45, 0.49, 0.35 | 0.48, 0.50, 0.47 |
| 2000/s: wait in a row, ms | 20.3, 20.1, 20.3 | 4.8, 4.9, 5.2 |
| 2000/s: wait alone, ms | 2.7, 2.8, 3.1 | 5.5, 6.0, 5.5 |

### short-queries

| | Rate over the standby's: 794afb5a | 54e2e7fa | Thousand queries/s: 794afb5a | 54e2e7fa | µs of CPU a query: 794afb5a | 54e2e7fa |
|---|---|---|---|---|---|---|
| key, prepared | 1.35, 1.13, 1.42 | 1.17, 1.13, 1.19 | 67.3, 22.2, 73.6 | 55.8, 48.8, 61.5 | 53, 110, 48 | 61, 68, 56 |
| key, text | 2.36, 1.88, 2.64 | 2.36, 2.27, 2.92 | 64.9, 27.3, 79.0 | 65.3, 48.3, 78.6 | 56, 93, 45 | 53, 68, 45 |
| uuid-key, prepared | 1.17, 1.25, 1.20 | 1.00, 1.04, 1.08 | 56.9, 24.9, 64.5 | 55.6, 46.8, 57.4 | 63, 105, 56 | 63, 76, 61 |
| uuid-key, text | 2.24, 1.97, 2.64 | 1.50, 1.97, 2.44 | 57.9, 18.5, 75.1 | 37.0, 53.1, 71.4 | 61, 132, 48 | 81, 66, 49 |
| latest-20, prepared | 0.87, 0.89, 0.80 | 1.02, 0.73, 0.83 | 29.4, 14.1, 32.4 | 26.2, 25.4, 32.1 | 124, 206, 113 | 134, 144, 114 |
| latest-20, text | 1.49, 1.13, 1.94 | 1.30, 1.55, 1.49 | 29.2, 13.6, 38.3 | 24.0, 32.0, 30.9 | 126, 200, 97 | 146, 116, 120 |
| join, prepared | 0.79, 0.91, 0.84 | 0.65, 0.69, 0.67 | 24.4, 12.0, 27.9 | 17.6, 22.7, 23.4 | 140, 239, 129 | 192, 157, 154 |
| join, text | 2.65, 2.31, 2.28 | 2.29, 2.34, 2.33 | 27.6, 22.9, 28.1 | 25.4, 28.5, 29.3 | 135, 159, 134 | 145, 131, 127 |
| mix, 8 | 1.14, 1.23, 1.06 | 0.99, 1.00, 1.05 | 39.1, 43.9, 41.9 | 40.7, 41.2, 40.0 | 90, 80, 85 | 85, 85, 87 |
| mix, 64 | 1.47, 0.96, 1.37 | 1.23, 1.09, 1.10 | 49.6, 20.9, 50.7 | 46.0, 52.6, 49.2 | 76, 127, 75 | 81, 71, 77 |
| mix, 512 | 2.00, 1.76, 1.72 | 2.07, 1.86, 1.72 | 48.3, 48.5, 43.8 | 50.8, 46.7, 46.5 | 83, 78, 89 | 77, 83, 82 |
| mix, 64, two reports | 1.22, 1.08, 1.03 | 1.14, 0.79, 0.84 | 37.1, 31.7, 35.1 | 32.7, 31.3, 33.8 | 106, 122, 112 | 119, 127, 117 |

`floor`'s "source" is the sum of Freshet's sender, glances, probes and other sessions. `short-queries` compared 480 answers in each run.
