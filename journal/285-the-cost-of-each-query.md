# What each short query costs beside its rows

- **Topic:** SQL

## The problem

A read by key ran at 0.6 of a standby's rate. And an application's own queries had not been tried at all.

## Four reads of the store for one row

An optimised build was profiled under prepared reads by key, of 2,000 hot rows, by a plain role. One run, on a crowded machine.

| Where | Share of samples |
|---|--:|
| The store and RocksDB | 36% |
| The kernel | 30% |
| Allocation, copying, futures and the rest | 21% |
| `sql` | 7% |
| `server`, with its scheduler | 5% |

The protocol and the scheduler were suspected, and are small. But the code showed that each query read the store four times: for its row, the digest of the
source's overrides, its table's oid, and its table's name in the schema `"$user"`, which has none. A view also decoded the mirror's index and searched every view.
All of those are now kept with the decoded definitions, which a write of the settings or the mirror now ends too. That should save about a quarter of a read by key.
**It has not been timed in an optimised build.**

Rights are still judged at each execution, in memory, for about 2% of the samples. A stamp that skipped that was not worth its risk.

## Queries as frameworks send them

`freshet bench queries` has thirty kinds. Writing them showed that most would not have found a kept plan, however short they were.

- Django sends literals as text, and a template lifted a string only after `=`. Times, `IN` lists and `upper('…')` made each text new. In a query's conditions those are now lifted.
  Other functions' arguments and the keys of `->>` are not, since an index's expression has them.
- Rails without prepared statements, as GitLab runs, sends literals by the extended protocol, which had no templates. It also puts each request's id in a comment, which was part of a plan's key.
- The cache held some two hundred such plans. It may now take a sixteenth of the queries' budget beyond 256 MB, and is counted there.

All thirty run by row. In a build that was only partly optimised, under a load of 80 on 32 cores, their rates had a geometric mean of 0.32 of PostgreSQL's. The worst, at 0.04 and 0.05,
fetch some forty rows through indexes. The second was profiled, and its time was in fetching rows from segments. None of that is a measure of the product.

## Under load

Reads by key on four cores, in that build, while the machine's load was over 100. Single runs, so only the absence of a collapse means anything.

| | Queries a second | p50, ms | p99, ms |
|---|--:|--:|--:|
| 64 connections, flat out | 13,700 | 4 | 15 |
| 512 | 13,600 | 33 | 104 |
| Paced | 2,000 | 0.6 | 9 |
| Beside 16 sessions of heavy reports | 2,000 | 0.8 | 13 |
| Beside 16 whose short plans are always too long | 2,000 | 1.0 | 13 |

Twelve commits took 18 to 158 ms to show on an idle replica, and 22 to 166 beside a flood from 256 connections.

So the scheduler was left alone. The application's load drops a request that finds no free connection, and queries that lacked an index presumably held them all.
One change was made by reasoning, after these runs: a plan that has been given up twice in a row makes its next attempt among the long statements.
