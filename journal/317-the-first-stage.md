# The account at the end of the first stage (`173a94d3`)

- **Topic:** Accounts

The aim is a better replica than PostgreSQL's physical standby, behind a real application, with no flag. **It is not met yet:** the default is still
`pgoutput`, and replicas have no secondary indexes. This page says, for each area, what is built, what was measured and what is missing.
`1c593c10` is the release, 0.1.0. Unless a figure is under [Timings](#timings), it is from one run on a crowded machine.

## 1. Wrong answers, leaks and unsafe defaults

**Built.**
- One connection layer with libpq's rules, on OpenSSL ([221](221-connecting-as-libpq-does.md)). About 90 ways to connect are tried with psql and with a decoder.
- Exclusions follow row types and new namesake columns. Side connections are kept alive and opened again. `source check` tries what the decoder will do (225, 226).
- A login is the source's role, with its grants and settings, and stays refused once the role has gone. Other databases are refused (229 to 232).
- PostgreSQL's order of evaluation, version and encoding in the seven cases and their kin (233 to 235).
- A bound of five minutes on answering with no word of the source; landmarks for commits with an origin; `freshet_position()`; kept copies of lost commits (236 to 239).
- Found on the way, and mended: [an excluded column's name meant another column](bugs/excluded-name-means-another-column.md), which 0.1.0 has too.

**Missing.**
- **A leak to disk is open:** [a job that widens a composite type](bugs/job-that-widens-a-composite-spools-private-rows.md) spools protected rows. No query shows them.
- Two restores can still meet for a client that waits for a bare LSN. That is now a stated limit, and only `freshet_position()` is tested.
- A dropped role cannot be recognised once every data directory and `roles.txt` are lost. The packaged unit cannot write that file under `/etc`.
- A table that is only left out of `--tables` does not make its row type private.
- A plain role's first read of a new table waits for the mirror: up to 5.5 s, or `55006` beside 3,000 migrating tables.
- Seen, with no test yet: a streamed read with a costly filter overruns `statement_timeout`; a parameter that a subquery shares with another integer type gets `42P18`; a few rare forms get
  `42601` where `0A000` is due; a few that PostgreSQL refuses are answered.
  Reviews 247 and 269 have the rest.

## 2. Groundwork

**Built.**
- `postgres` is split by job, and `translate` is a crate. The two leftovers are gone. The cipher is AES-GCM, and both caches are `quick_cache`.
- Format 8: stored values have versions and can gain fields; commits carry the source's time and id; old keys decode; an epoch can keep transactions (240 to 242).
  Directories that 0.1.0 wrote and was killed on, with a job open, open behind all three kinds of source with no copy. `make upgrade` repeats that with the real binary.
- `make dist`, `cargo install --git`, and `freshet backup`, which was run against formats 3 and 4 ([252](252-a-package-and-a-backup.md)).
- The manual, rewritten by task (244 to 246).

**Missing.** The trait for the two front ends; a crate for scalar expressions; a layout test for cycles of any length. The systemd units and the Dockerfile were never run.
**At the next release, add 8 to `RELEASED` in `e2e/formats` and record its samples:** until then nothing checks that each kind of file has one.

## 3. One plan, and short queries

**Built.** We keep `sqlparser` (253). A typed tree, and a row executor for joins, subqueries, groups and sorts by primary key, with kept plans and a fall back to a report (254, 255). It is on by default.
Three tables joined by key fell from 6,300 µs of processor time to 339, where PostgreSQL takes 51. A wide range that falls back costs 30% more than before.
About 70,000 comparisons with PostgreSQL, on both executors, found none wrong.

**Missing.** Indexes, pruning, views and subqueries in FROM by row, lowering the tree to DataFusion, deleting the old binders, `EXPLAIN` as JSON, the two spurious errors, and every figure that the step must show.
TPC-H and TPC-DS were not run again after the fix that keeps conditions out of fenced subqueries.

## 4. The store

**Built.** An interval tree of segments (258): a scan costs 23 µs a segment at 100,000, where it cost 861 at 20,000. Parallel folds (259): 3.5 times as fast on eight threads, but the default `--memory` allows one.
A cache of pages and rows (266): a hot row in 7 to 14 µs, where it took 63 to 300. Replicas know the source's indexes and partition bounds (262), and use neither yet.

**Missing.** The indexes themselves, marks of replaced rows, larger segments, segments for keyless tables, and a default `--memory` from the machine. A cold row is no faster, and with UUID keys a fifth slower; Parquet is the limit.
A read of a random key costs 4.7 times as much at 100,000 segments as at 255, against a target of 2.

## 5. Fresh by default

**Built.** `--read wal` reads every built-in type and the common extensions', and refuses any other column by itself (248). `jsonb` is printed in one pass, and the slow line of timestamps is gone (249).

**Missing.** The default itself, tables with no identity, a standby as the source, worker threads, and delayed reads for `pgoutput`. Six tests that assume `pgoutput` fail under `READ=wal`.

## 6. The catalog

**Built.** One interface for catalog changes, with the poller as its feeder; a change compares only the tables that it touches (263). **Missing:** all the rest. Each change still encodes and writes the whole catalog.

## 7 to 10

Not begun. Both idle timeouts that restarted a first copy are mended already.

## 11. The whole target

**Built.** `freshet bench application` and `scripts/application.sh` ([270](270-the-applications-load.md)). No cluster of machines has been used. The hour-long runs were not repeated.

## Tests that were changed after they failed

| Test | Why, and how |
|---|---|
| `mistakes::a_mistake_in_a_config_file…` | It hung, since a keyword string is now valid. Three that are invalid took its place |
| `cluster::status_and_inspect…` | A longer catalog row passed its threshold of 100 bytes. Its set-up is now two transactions |
| `formats::behind_postgres::a_decoder_and_its_replica…` | Once it read the status of a replica that was still starting, or so we infer. It now waits until that has opened its stream |
| `ways_to_connect::pooler…` (new) | Its reader sets `quote_all_identifiers` aside, which replicas had begun to refuse |
| `backup::…` (new) | Defaults are compared without case |
| `nor_does_a_field…` (new, expected to fail) | Its set-up no longer waits for the replica while a type is locked |

Changed for a change of behaviour: two tests of `users_code` (a superuser sets more aside), `not_even_if_the_two_go_on_from_one_place` (it asks `freshet_position()`), `it_does_without_if_the_servers_rules…` (another cipher),
`wal::setup::a_type_or_a_server…` (another type), one case of `syntax::template`, and `formats::directories` and `messages` (above).
**Unchanged, cause not proved:** `oracle::stories` timed out once, at a load of 395 on 32 cores. It passed in later runs.

## Timings

Old and new took turns on an idle machine of 32 cores, behind PostgreSQL 19. Every run is here, and every answer was right.

**Four flat-out jobs on 3 million rows beside 15,000 transactions a second, and the draining of a backlog.** `1c593c10` against `88bc33cc`.

| | Old | New |
|---|---|---|
| `--read wal`: worst lag, ms | 88, 90, 106 | 97, 43, 100 |
| Its usual lag, ms | 6.4, 7.0, 6.8 | 8.0, 7.3, 7.4 |
| The default: worst lag, s | 28, 33, 31 | 30, 37, 32 |
| Its usual lag, ms | 26, 31, 15 | 83, 20, 76 |
| Draining `jsonb`, thousand rows a second (a standby: about 60) | 8.4, 6.3, 8.3 | **23.3, 27.8, 29.8** |
| Draining small transactions | 616, 660, 652 | 538, 669, 616 |

**Worse, and not traced:** both usual lags, the decoder's time for a small row (7%), and processor time in all (7%).

**The application, with 5,000 tables and `--read wal`.** `1c593c10` against `feed6764`, two runs each, and the standby once. The source held 5,000 transactions a second, with a peak of 200 MB of WAL a second.

| | Standby | Old | New |
|---|---|---|---|
| Median lag, ms | 3.3 | 634, 645 | **776, 1,035** |
| Worst lag, s | 2.7 | 5.0, 5.1 | **6.1, 7.4** |
| Short queries dropped, of 5,000 a second | 2 in all | 98.6%, 98.7% | 98.0%, 97.8% |
| An account by its id, median ms | 0.33 | 0.87, 0.90 | 0.90, 0.96 |
| Three tables by their keys, median ms | 0.41 | 1,564, 1,784 | **1.74, 1.62** |
| The replica's cores, of 8 | 2.9 | 7.5, 7.5 | 7.5, 7.3 |

**The lag is worse than in 0.1.0,** and so were the jobs' time (13.1 and 13.8 s against 11.3 and 11.5), the decoder's cores, the p99 by id and two reports of four. We suspect the dearer reading of the catalog, and have not profiled it.
The dropped queries presumably wait behind those that need an index. The default front end was not run on this load.
A third run of the old build ended in a deadlock on the source. The load's own migration updated rows before it locked their table; it now locks first.

**Short queries,** prepared, in one run of each on 2 million orders: three tables by their keys rose from 1,938 a second to 27,429 (0.43 of a standby's rate), and by UUIDs from 178 to 32,042 (0.54).

## Checks

- **Outside, on `73be0780`** ([271](271-outside-checks-after-the-last-fixes.md); earlier, [265](265-outside-checks-after-0-1-0.md)): no commit was lost. The 26 new cases were kept in three runs of three, and 200 of the 201 older ones;
  the other was undecided, since adding labels to an enum is about a sixth slower than in 0.1.0. Of 20 recorded runs under faults, 18 held. Two met the known issue after a restore, and in one of those a takeover took
  24 s of 20, probably by starvation. Those loads have few joins, so they say little of the row executor.
- **Installs, on `0754499f`:** the README's quick start ran behind PostgreSQL 19 from `cargo install --git`, and from the Debian package of that binary. `cargo deny` passed.
- **Found by the first full runs, and mended:** [a quadratic reading of large catalogs](bugs/analyzed-catalog-makes-reading-it-quadratic.md), and [a decoder over its least budget](bugs/decoder-outgrew-its-least-budget.md).
  The fix of four mutual imports has had no second reader; [the other last fixes have](310-full-joins-and-a-second-reading.md).
