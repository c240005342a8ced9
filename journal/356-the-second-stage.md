# The second stage

- **Topic:** Accounts

The aim is a better replica than PostgreSQL's physical standby, behind a real application, with no flag. **It is not met yet:** the default is still
`pgoutput`, and short queries run at 0.57 of a standby's rate. This page said, for each area, what is built, what was measured and what is missing,
at `2305d931`. [317](317-the-first-stage.md) has the first. `1c593c10` is the release, 0.1.0. Unless a figure is under [Timings](#timings), it is from one run on a
crowded machine, often of a build that was only partly optimised.

## Two failures under faults, to be mended first

Both were found at the very end. Neither has a known cause, a test of its own or a line in the known issues yet.

- **A replica halted** with "inconsistent data: a table with no key has a version with one" (`Count::decode` in `store/src/combine.rs`). That was in 35 minutes of `READ=wal make upheaval` with seed 1802, at `2b439ec2`.
  Both of its tests failed, because a replica had taken three base backups where one is allowed. All 203,000 answers were right, but the last comparison with the source was not reached. Only the logs' ends were kept.
  They show one halt, after which that replica started again from its own store, so the base backups may have another cause. An hour with seed 1801 had passed before these landed: the catalog from the WAL, rows by their file, and reads that pass RocksDB by.
  We do not know whether `pgoutput` can meet it.
- **A standby decoder could not refill** after a takeover: its partner "does not hold the start of transaction N". `freshet verify` then asked it, and failed. The replicas were right. [313](313-outside-checks-of-indexes-and-the-followed-catalog.md) has the run, seed 183515.

## 1. Wrong answers, leaks and unsafe defaults

**Mended.** [The composite type's leak](bugs/job-that-widens-a-composite-spools-private-rows.md); [the replica that waited for a lagging decoder](bugs/restarted-replica-waits-for-a-decoder-without-lag.md);
the replica over its least budget (309), whose test has its first limit again; `USING` by an interval; the overrun `statement_timeout`; the false `42P18`; and a wrong `json_agg` of an outer row, which 0.1.0 has too and which is now refused.
The four `FULL JOIN` differences were PostgreSQL's own bug (310). Indexes and catalog work began beside the first fix; row pages and delayed reads waited for it.

**Missing.**
- **Another leak to disk is open,** and is in 0.1.0 too: [a job that enables row security](bugs/job-that-enables-row-security-spools-its-rows.md) spools its own rows. No query shows them. One form is new: a load after `TRUNCATE`, with the WAL, while the catalog is still polled.
- A subquery can still fail for a dropped row, in reports.
- Seen, with no test: an unnamed statement that was parsed before a new table took its name reads the new one, where PostgreSQL reads the old. PostgreSQL moves `iv::text = '1 day'` beneath `PARTITION BY iv`, and we do not.
  `BETWEEN SYMMETRIC` and a few other forms are refused with another code than `0A000`. The limits in 317 on a bare LSN and on dropped roles stay.

## 2. Groundwork

Unchanged. `make upgrade`'s three tests passed with 0.1.0's binary at `2b439ec2`. **Missing:** the trait for the two front ends, a crate for scalar expressions, and a layout test for cycles of any length.
At the next release, add 8 to `RELEASED` in `e2e/formats` and record its samples.

## 3. One plan, and short queries

**Built.** Short queries use B-tree, hash, partial, expression and GIN indexes, chosen at each execution (278, 279). Views, subqueries in FROM, unions, `WITH` and small tables run by row (283). Partitions are pruned (284):
one key among 10,000 took 0.26 ms. `EXPLAIN` has JSON. `freshet bench queries` is the second mix. The differential tool asks both executors, with and without indexes.

**Missing.** The rate: a geometric mean of 0.57 against 1.0, and six of 26 cases under 0.4. A count by an index is worst, at 0.07, since it fetches every row; reading the index alone needs the store's marks of replaced rows. The second mix was never
run beside a standby, and two of its kinds were near 0.05 of the source's rate. Reports cannot read through an index. The tree is not lowered to DataFusion, and the old binders remain.
A short query can hold about 6 MB that no pool counts. TPC-H and TPC-DS have not been run since 0.1.0.

## 4. The store

**Built.** Index runs beside segments, and a log in memory for recent rows, which beat blind entries: 8.5 µs a write with 20 indexes, against 88 (272 to 274). The model test and the simulator read through indexes.
[Row pages](312-row-pages.md): a cold row in 9 to 11 µs, where it took 88 to 368, **for 2.2 to 2.9 times the disk.** `--memory` defaults to an eighth of the machine.

**Missing.** Marks of replaced rows, larger segments, segments for counted tables, and binary `jsonb`. Segments of 0.1.0 get no row pages until they are folded. Each start indexes RocksDB's rows again, and base backups carry no runs.
Not measured: resident memory with many indexes, disk beside a standby's, capped memory, and an indexed read just after a job.

## 5. Fresh by default

**Built.** `--read auto` (303), tables with no identity (304), `--set-replica-identity`, delayed reads (305: 1.3 to 2.1 times for small commits, 1.0 to 1.2 for jobs), and a standby as the source, from PostgreSQL 16 (306).

**Missing.** **The default itself.** It is one commit, on the local branch `default-auto`. It waits for the failures above, for an hour of each long run with the catalog taken from the WAL, and for `make fuzz`, which was not run.
Worker threads. Real schemas. Delayed reads over a link that is long or loses packets: this kernel has no `netem`.

## 6. The catalog

**Built.** The catalog from the WAL (288, 289). Tables judged in Rust, a poller that reads only what changed, and a mirror in shards (293 to 295). Rows by their file (298), and catalog changes by table (299).
With `pgoutput` and 50,000 tables the median lag was 20 to 27 ms, and the worst 0.8 s. With the WAL, 5,000 new tables answered in 1.2 s.

**Missing.**
- 50 or 51 of 54 migrations flow, against 52. None is wrong.
- **Every commit still waits for one cheap query.** Without it a newly synchronous standby went unheeded for up to 250 ms, so that was taken back ([289](289-commits-that-wait-for-nothing.md)).
- At 50,000 tables the decoder starts at 281 to 339 MB, of 256. Catalog rows do not count toward `--memory`.
- Pages are not saved, so each session polls at first. It goes on polling on a standby, and while DDL never pauses. Changes of views and functions are still passed over.
- An idle decoder still asks 20 times a second. `Overlay::roll_back` is quadratic. A catalog query waits for the next mirror, up to 6.6 s.

## 7. Copies and recovery

**Only a model** ([315](315-a-model-of-copying-in-ranges.md)). It needs 25 rules where the design had six, passes 2 million seeds, and has a plan by file. The product copies as before.

## 8 to 10

Not begun.

## 11. The whole target

See [Timings](#timings) and [Checks](#checks). No cluster of machines has been used.

## Tests that were changed after they failed

| Test | Why, and how |
|---|---|
| `damage::a_report_that_meets_damage…` | The middle of a segment is now a row page, which a report does not read. It damages the columns, and a new test the row pages. Read by another: stricter |
| `a_commit_is_passed_on_only_once_it_shows…` | **Was made less strict,** by a wait that hid a weaker guard. Both were undone within minutes |
| `differential::random_queries_of_views…` (new) | 49.5% of its answers had rows, and half must. The generator now keeps more rows (50.5%). The limit is unchanged |
| `a_subquery_is_not_run_for_a_row…` | It asks by row only, since its helper now asks for a report too, which meets the known issue |
| `runaways::a_query_that_is_hard_to_plan…` | It asks for a report, since the query is now instant by row |
| `roles::a_revocation_reaches…` | It raced with the mirror, and was refused with `40001` for `42501` |
| `wal::catalog_rows` (new) | It ends open transactions before a random `VACUUM FULL pg_class`, in which PostgreSQL itself loses a row (288) |
| `rows_in_a_file_that_no_reading_saw…`, `tools::shop` | Each raced in its set-up: with a broken pipe, and with the first mirror |
| Twelve tests under `READ=wal` | They are about `pgoutput`, and now name it |

Changed for a change of behaviour: two tests of `segments` (a read by key touches no column, and only the columns are Parquet); the tests of keyless tables, of swaps and of a standby, which now demand more of the WAL;
`owners_work` and `access_paths`. The harness names `pgoutput` and `--memory 512MB`. New statements in `upheaval`, and probes in the simulator, make old seeds draw otherwise.

**Unchanged, cause not proved:** one full run was stopped at a load of 300 on 32 cores. By then six tests of the built-in primary had run out of time, `faults::the_promises_hold_with_three_voters` among them. All passed in the later full runs.

## Timings

**Short queries,** at `449396b3`: one run, on an idle machine, beside a PostgreSQL 19 standby on the same four cores, with 10 million orders. No answer of 1,560 was wrong. 0.1.0 was not run in turn; its earlier figure is 0.007.

| Share of the standby's rate | Prepared | As text |
|---|--:|--:|
| By key; by UUID | 0.63; 0.69 | 1.2; 0.97 |
| Ten keys; a page by key; a page by time | 0.39; 0.52; 0.22 | 0.73; 1.1; 0.39 |
| By e-mail; the latest 20; by a UUID foreign key | 0.65; 0.56; 0.45 | 1.1; 0.80; 0.76 |
| Three tables; by UUIDs | 0.48; 0.64 | 1.5; 1.8 |
| A tenant's month; `jsonb`; a count | 0.24; 1.2; **0.069** | 0.54; 0.73; 0.094 |
| The mix, from 8, 64 and 512 connections; beside reports | 0.41, 0.50, 1.3; 0.35 | |

The geometric mean is **0.569**.

With 2 million orders, at `2b439ec2`, it was 0.776 in one run of a second for each kind.

**The application, with 5,000 tables and `--read wal`.** `1c593c10` and `2b439ec2` took turns on an idle machine of 32 cores, behind PostgreSQL 19. The source held 5,000 transactions a second, and no answer was wrong.
The gains of the single changes were not timed apart on this load.

| | Old | New | Standby, once |
|---|---|---|---|
| Median lag, ms | 837, 1,016, 698 | **6.4, 6.6, 6.8** | 1,997 |
| Its p99, ms | 5,258, 6,010, 5,483 | **26, 29, 29** | 8,115 |
| Worst lag, ms | 5,592, 6,323, 5,799 | **162, 64, 76** | 8,160 |
| Short queries dropped, of about 160,000 | 157,433, 158,347, 156,516 | 2, 5, 8 | 3 |
| The others' p99, ms | 4,943, 5,743, 4,759 | 9.3, 7.8, 8.6 | 8.5 |
| Their worst, ms | 7,240, 9,704, 8,209 | 196, 155, 176 | 80 |
| Revenue by country, the report that gains least on the standby, ms | 2,065, 1,221, 2,592 | 122, 132, 129 | 423 |
| The replica's cores, of 8 | 7.5, 7.5, 7.5 | 2.9, 2.8, 3.0 | 1.6 |
| The decoder's cores | 0.96, 0.96, 0.92 | 0.60, 0.63, 0.64 | |
| The source's p99, ms | 10.8, 10.2, 10.6 | **28.7**, 8.7, 10.2 | 51.2 |

**The standby is unsteady:** with the same flags, [an earlier run](317-the-first-stage.md) had a median lag of 3.3 ms and a worst of 2.7 s, on 2.9 cores.
So with that flag the targets for lag and for the queries' p99 hold. Those for processor time (about twice the standby's) and reports (3 to 8 times as fast, not 10) do not. The default was not run.

**Four flat-out jobs beside 15,000 transactions a second,** with `--read wal`, once: 42 ms of lag at worst, and usually 5.7.

## Checks

- **Outside, on `f0a8cba0`** ([313](313-outside-checks-of-indexes-and-the-followed-catalog.md)): no commit was lost. Of ten recorded runs under faults, seven held, two met the known issue after a restore, and one failed (see the top).
  All 35,065 reads through indexes equalled their scans. The 26 new cases were kept. The 201 older ones were kept on an earlier build, and not repeated. Three of 13 earlier runs passed a time limit, probably for a saturated disk.
- **Long runs:** an hour each of `front-ends` and of `upheaval` with the WAL passed, on a build with indexes and row pages but from before the catalog came from the WAL. On `2b439ec2`, 35 minutes of `front-ends` passed, and **`upheaval` failed** (see the top).
- **The first whole run of the merged code** (`2b439ec2`) failed five tests. Four were regressions, now mended: a decoder over its least budget, a primary over its own, a mirror that failed where every catalog is closed,
  and a wait for an LSN that never ended behind an idle standby. The fifth is the generator above.
- **Readers found, in new code:** three ways for protected rows to reach the spools, and a wrong `UNION` by row. All are mended, and none was released.
