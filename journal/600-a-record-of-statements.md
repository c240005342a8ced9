# A record of statements

- **Topic:** Operation

A replica refused 55 of an application's 188 pages while its dashboard called it well. Nothing counted or logged a query.
Now each node has [its own `pg_stat_statements`](../docs/operate.md#statements), with metrics, a panel, an alert and a log.

## Choices

- **A statement is known by its shape,** which comes from the lexer. One that cannot be parsed or planned has no tree, and those
  are the ones that most need a record. So a `queryid` is not PostgreSQL's, and two spellings of one query are two rows.
- **The shape is not worked out for each call.** A session knows its statement by a digest of the text or of its template, and each
  thread remembers which counts a digest leads to. A call then takes no lock that the whole node shares.
- **The table is bounded** in rows and in bytes of text, and drops the shapes that are used least.
- **No text is served over HTTP,** which has no login. A name in a query can be a secret, as its constants can. The dashboard has a
  `queryid`, a command, counts and one of a fixed list of reasons.
- **An error's message may quote a row,** so `pg_read_all_stats` does not show it. Only the login that was sent it, and a superuser, see it.
- **A query that outgrows the short path under row security is not counted as a report.** The count would tell of rows that the role may not see.
- **The log is bounded** at 100 lines of each kind in a second, so that a client in a loop cannot fill a disk.

The source's extension, if it has one, is not shown: its statements did not run here. Its view leads to the node's own.

`EXPLAIN ANALYZE` showed only the time of the report's operators, which left out reading the store. It now has the scans' times and an `Execution Time`.

## The cost

`perf record` of a replica under `pgbench -S` from 8 connections, for 5 s, in a build at opt-level 1 on a busy machine. These are shares of its processor time:

| Protocol | The record's own functions | Every reading of the clock, most of which are the scheduler's and the timers' |
|---|--:|--:|
| Prepared | 0.3% | 2.2% |
| Simple | 0.3% | 2.0% |

Recording adds two or three readings to a statement, so the sum of the columns is more than it costs, apart from library code that the build does not inline.
Shipped builds with and without it have not been compared.
