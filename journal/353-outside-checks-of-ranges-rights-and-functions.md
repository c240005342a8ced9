# Outside checks of ranges, recovery, rights and functions

- **Topic:** Testing

Copies in ranges, resumed jobs, marks, row security, the source's functions and the reports' new operators were checked apart from
their writing. Their riskiest code was read, and each was tried on real processes with PostgreSQL as the oracle. The scripts are
not in the repository. They ran on builds of each piece and on partly merged ones, for minutes and not hours.

## Three applications' logs

Each application was browsed by a crawler for three minutes on PostgreSQL 18, with every statement logged. The logs were replayed
unread, on the source and on a replica. Tables had tens to hundreds of rows. Writes, `FOR UPDATE` and `nextval` were left out.
MediaWiki was browsed only as a visitor.

| Application | Reads | Shapes | Empty answers | Ran at first | Ran at the end |
|---|--:|--:|--:|--:|--:|
| Redmine 5.0 | 19,750 | 914 | 12% | 99.99% | 99.99% |
| Wagtail 8.1, with Django's admin | 15,403 | 561 | 12% | 99.36% | 100% |
| MediaWiki 1.39 | 45,908 | 261 | 55% | 94.65% | 94.71% |

No answer was wrong. Those that differed in order were asked again with their ties broken. The last column is not blind, since text
search was written after the first replay had named it. These figures are with the physical WAL. With `pgoutput`, Redmine is at 89.0%,
since seven of its tables have no replica identity.

**A share of reads can mislead.** One of Redmine's two refusals was `SET intervalstyle = iso_8601`, which Rails sends as it connects.
So Redmine could not use a replica at all. That is mended. MediaWiki misses 98% because of its cache's advisory locks.

dbt's tests, PgBouncer, Django's `inspectdb` and `dumpdata`, and plain `pg_dump` 18 give the source's results. `pg_dump -j` lacks
`pg_export_snapshot`, postgres_exporter lacks the views of statistics, and Redmine's search asks for `pg_available_extensions`.

## What was found

| Finding | Outcome |
|---|---|
| A policy on a whole row, such as `to_jsonb(t)->>'password' IS NULL`, showed hidden rows when that column was excluded | Refused now |
| A materialized view carried an excluded column. Its view had been replaced since the refresh, and a `GRANT` hid that | With any exclusion, each must be named |
| One forgotten writer kept a first copy from ending, and the decoder then retained the whole stream | A stalled copy of all tables ends without that table |
| A replica was healthy as soon as its first table was whole | Healthy once the first copy ends |
| A sequence "did not exist" for a moment after any DDL | Mended beside a refresh, but still so just after its own `GRANT` |
| A role's login can read a sequence that its `--tables` does not list | Open |
| Functions ignored domains' constraints, and remembered a stable function that calls `random()` | Mended |
| `EXCEPTION` caught errors that the source does not raise: of a date in a spelling that we lack, and of a row that a `FOR` never reaches | These now end the statement. So does text that is no date, which the source would catch |
| A table with `FORCE ROW LEVEL SECURITY` is set aside if the decoder is a superuser | Open, and documented |
| An outdated store's files are removed while it answers beside a fresh copy. With more segments than a quarter of the limit on open files, it gives `XX001` and stops answering | Open when this was written |
| A policy that compares a column of type `name` is refused | Open |
| One update that leaves a TOASTed value unchanged costs a scan of the table under one snapshot | Open, and documented |

Both leaks lay where a new feature met `--exclude-columns`. Each feature was right by itself.

## What held

- **Copies and recovery.** Triggers kept a ledger of six tables' counts and sums, which each snapshot of a replica had to match, by scan and by index.
  Beside it ran jobs with savepoints, prepared transactions, changes of key, rewrites, and up to twelve kinds of fault. Twelve runs, with both
  front ends and PostgreSQL 14 and 18, showed no difference. Nor did 58 transactions that were older than the slot, 20 migrations amid a table's ranges, or a
  restored source beside an emptied decoder.
- **Rights.** Seven roles asked about 28,000 questions of tables with 22 sets of policies, through errors, casts, joins, views, functions, kept plans and `SET ROLE`.
  One of them asked again just after each of 22 kinds of revocation. Timing was not tried as a way to learn of hidden rows.
- **Reads.** Marks and reads of an index alone kept their sums under transfers, jobs and old snapshots. About 5,000 random reports, some in 48 MB, and 14,000 expressions
  of ranges, JSON paths and text search gave no wrong answer. One differs: `GROUP BY ROLLUP (1, 2)` of the same column twice, which PostgreSQL takes for two keys.

## Wrong guesses

Two apparent wrong answers were the checks' own. A job under READ COMMITTED skipped a row that another transaction had put back, which
broke the invariant on the source too. And `array_agg` over a sorted subquery differed under `GROUP BY`, but not once PostgreSQL was kept from sorting the groups.

Not tried: a standby as the source during a copy in ranges, a failover, power cuts, and tables over 200,000 rows.
