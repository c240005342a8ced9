# What the first fixes cost

- **Topic:** Accounts

`154e4b65` and `d3674bf6` were timed in turn, three times each, on an otherwise idle machine of 32 cores, behind PostgreSQL 19 with the default front end.
The data was new, with uneven keys, and every answer was checked and right. `d3674bf6` has the fixes to the WAL, copies and functions, but not the later ones to rights.

| | `154e4b65` | `d3674bf6` |
|---|---|---|
| Worst lag beside four jobs of 300,000 rows and 15,000 commits a second, ms | 39, 66, 105 | 53, 52, 65 |
| Usual lag, ms | 5.7, 5.3, 5.9 | 5.5, 8.2, 6.3 |
| The source's p99 for small commits, ms | 166, 68, 94 | 21, 2,090, 327 |
| The source's jobs, thousands of rows a second | 102, 113, 105 | 110, 89, 96 |
| Four kinds of short query on 500,000 orders, over a standby's rate | 0.89, 0.92, 0.88 | 0.93, 0.95, 0.90 |
| The worst kind, thousands a second | 13.9, 11.9, 12.2 | 11.8, 9.5, 11.7 |
| A first copy of 500 MB with UUID keys, MB/s | 132, 125, 146 | 134, 145, 140 |
| The replica's peak during it, MB | 331, 329, 332 | 349, 354, 353 |

Two things were worse in every run: the worst kind of short query, and the replica's memory in a copy. Neither has been traced.
The host was contended during the old build's first run and the new one's second. The runs are short, and each kind of query ran for 0.4 s, so these figures
cannot be compared with those of the manual.

Not timed: with several hosts in the URL a commit waits for each standby, a copy from a standby under one snapshot has one reader, and a lone decoder starts up to 1.5 s later.

## Both front ends in `make test`

The tests behind PostgreSQL now run twice. Running the two passes at once was tried, and taken back: the tests are bound by the processors, the load passed 200,
and a statement of the built-in primary got no reply in two minutes. That stall is not explained.
