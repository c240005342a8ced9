# How lag is measured and answers are checked

- **Topic:** The job, and the idea

Freshet's claim is a number, commit-to-visible lag, and the number counts only if every answer was right. `freshet bench`
has to produce both from outside, in the same way for Freshet and for PostgreSQL, without becoming the load itself.

Figures here are single short runs against PostgreSQL 19 on a 32-core machine that was busy with other work (load
average 20 to 42). They are rough.

## Lag

A server's own replication statistics differ from system to system, and stop short of what a reader sees. So the bench
commits a heartbeat every 5 ms and polls each replica for it every 2 ms, with overlapping polls. A beat's lag runs from
its acknowledgement to the first reply that shows it or a later one, on the slowest replica. One process takes both
times, so no clocks have to agree. The figure includes the reply's way back, and errs on the high side.

Three things would flatter that figure, and each has a figure beside it:

- **A primary that stalls** sends no beats to be late. A beat's number is therefore its place in the schedule, and *lag
  from when the commit was due* counts the skipped ones too. Small transactions are open loop for the same reason.
- **A long quiet night** dilutes the p99: one bad second in ten minutes is not in it. The *worst minute* is a window that
  slides by a second, since a bad second split across two clock minutes hides in both.
- **A replica that leaves the work to its readers** looks fresh. A report on the job's rows starts the moment that its
  marker shows, and is timed against reports of the same size from before the job.

We ran the bench and a separately written meter by turns on the same servers (5,000 transactions/s, a job of 300,000
rows, no reports):

| Lag p99 / worst | the bench | the other meter |
|---|---|---|
| Logical subscriber, first turn | 3.72 / 3.84 s | 3.72 / 3.84 s |
| Logical subscriber, second turn | 3.00 / 3.09 s | 2.29 / 2.41 s |
| Physical standby, first turn | 18 / 35 ms | 64 / 124 ms |
| Physical standby, second turn | 63 / 81 ms | 63 / 75 ms |

They differ by about as much as each differs from itself. The first row's exact match is luck.

## Answers

Comparing tables at the end cannot show that no reader ever saw half a transaction. So each report reads the heartbeat
and the jobs' markers in the same snapshot as its figures, which places it in the commit order, and is held to what
every prefix of that order must satisfy (`check.rs`).

- **Money.** Customers' balances equal their orders' amounts. Over whole tables that would read 144M orders after an hour
  at the target rate, so an order's key begins with its customer's branch, one of 64, and a report balances one branch.
  The price is that orders are appended at 64 places in the key space, not one.
- **Whole transactions.** Balanced books would not notice a commit that was lost or applied twice. A branch's takings
  must also lie between what was acknowledged before the snapshot's heartbeat was sent and what has been sent by now.
  The lower bound is noted every 100 ms, so a loss smaller than that much trade may go unseen until the closing totals.
- **Jobs.** The savepoint plan is fixed by the seed, so the fate of every invoice is known. A range of invoices must show
  exactly the rows kept by the jobs whose markers show. Random order is a Feistel permutation, which can be run backwards
  for any one key; a shuffled list of 60M keys would take 480 MB.
- **Time.** No snapshot is older than something that the replica showed before it was asked.

Reports sample: each reads one branch or 100,000 invoices. The closing totals read everything, but compare text by one
hexadecimal digit of its digest, so one changed row escapes one time in 16. Each check has a test that makes it fail, and
`tests/postgres.rs` catches a real subscriber that a trigger makes lie.

## Offering 100,000 transactions a second

A general driver sends a Sync after each of a transaction's five statements. The bench writes the protocol itself: one Sync
for a transaction, and several transactions in flight on a connection. Flat out on 64 connections, against a primary with
fsync off, it spent 22 µs of CPU on a transaction and got 59,500/s; the other meter, on tokio-postgres with one
transaction in flight, spent 68 µs and got 27,200/s. With unlogged tables and 24 connections the bench held 100,000/s for
4 s on 4.5 s of CPU. Pipelining helps the server too, so rates from different load generators must not be compared.

## Rows

The server computes an invoice's text, so a 20 GB job is a few MB of SQL. That limits how incompressible it can be: the
SQL that both systems share offers nothing denser than hexadecimal digests. Ratios for the text, in blocks of 256 kB:

| `--text` | LZ4 | Zstandard, level 1 |
|---|---|---|
| `repetitive` | 47 | 164 |
| `mixed` (the default) | 1.96 | 4.0 |
| `random` | 1.00 | 1.97 |

## PostgreSQL's replicas

`scripts/postgres-peer.sh` makes both kinds of replica from a copy of the stopped primary's folder, after the load. A
subscriber then needs no schema script and no initial copy, and starts with the same vacuumed, analysed tables as a standby.
