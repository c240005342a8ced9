# Status

Version 0.2.0, with formats 11, mends bugs of `d86555c7`. [523](523-after-the-fourth-fixes.md) has earlier fixes, and [622](622-the-first-speed-work-measured.md) the last figures of speed, which have not been taken again.
No target of speed has been worked on. The whole night behind PostgreSQL has not been run.

## The worst that is open

1. **A fix has caused [a stall](bugs/table-starves-beside-overlapping-jobs-and-migrations.md).** With `pgoutput`, a table never answers while overlapping jobs write it and roll back savepoints, and it is migrated every few seconds.
   `d86555c7` answered, and could lose rows in silence, so the fix stays. Asking for whole transactions after two doubts in a row has not been tried.
2. **The net under `pgoutput` is not built.** [700](700-when-pgoutput-cannot-be-trusted.md) says why the count cannot carry a digest, and lists five more ways to lose rows, known by reading.
3. A replica that starts may lack the commits of a standby that was promoted out of reach, which breaks the sixth guarantee. Stalls beside hundreds of open jobs, full disks, and bad sectors: [762](762-open-bugs-with-no-test.md). These have no expected failure yet, which they should.

91 bugs are open with [an expected failure](bugs/README.md), from 82. The rise is of bugs that were known or newly found, and now have their tests.

## Checked on `68c2245f`

`.ci/run` passed on an idle machine of 32 cores: 3,753 tests, in 18 minutes with the build. `freshet demo` passed, and so did the five tests of upgrades from `d86555c7`'s program.

| Model-written outside cases | Kept | Runs |
|---|--:|---|
| Wrong answers, lost rows and leaks | 38 of 39 | Three: two on `21f1e76f`, which differs only in the grants that `source check` names |
| Open jobs | 10 of 16 | One, on `21f1e76f` |
| Stuck states and budgets | 4 of 11 | One |
| The source and tools | 7 of 14 | One |

The thirty-ninth, a store that cannot be read, is undecided as written: its replica runs as another user, whom a decoder now refuses without credentials. A copy with `--insecure` was kept in three runs of three.

One run of four flat-out jobs over 8 million rows, behind PostgreSQL 18.7 with default settings, gave a worst lag of 812 ms and a usual one of 3.9. A physical standby gave 2,019 and 2.1.
The source made only 7,204 and 4,896 of the 15,000 small transactions a second that were asked, and `d86555c7` was not run beside them, so this does not show what the fixes cost.

## Mended, and left

| Area | Mended | Left |
|---|---|---|
| `pgoutput` ([700](700-when-pgoutput-cannot-be-trusted.md)) | Ten ways to lose rows by stale caches, and six more that were found meanwhile. The random migrations have failing savepoints, reconnections and types, on five releases | The two above |
| Counts ([723](723-counts-in-the-background.md)) | A count after any write, and once for each table after the upgrade. Most rows that `CLUSTER` or `pg_surgery` lose. A key that returns beside a grant | Tables with no key, with `pgoutput`. A repeated key until the next count. An unknown extension is looked for only as a copy begins |
| Disks ([710](710-files-that-must-agree.md), [711](711-waiting-for-a-known-follower.md)) | Old catalog and control files, a store that does not open, a restore with no checkpoint, lost folders, the advisory lock | Old voters are only narrowed. Unreadable files are tested only for a replica's. The doubt about sequences was changed, and never reproduced |
| Exclusions | A narrowed copy's race, defaults, checks and comments, `--salvage`, a slip in a bare name, whole rows in functions | No forced compaction. Names, indexes, triggers and policies reach replicas. Triggers' copies, unseen renames, and streams from the first release |
| Failovers ([720](720-one-check-for-every-position.md) to [722](722-standbys-that-the-url-does-not-name.md)) | One check for every position. Receipts count only on our history. Standbys behind one address are awaited | A server that the URL does not lead to. Lost commits while no decoder is heard, and stopped clocks: 722 has the arguments, and nothing was built |
| Functions and rights ([730](730-which-errors-a-handler-catches.md), [731](731-confirming-the-mirror.md), [750](750-arrays-in-loops.md)) | Handlers catch only the source's errors. `reg` types, short string types, domains and whole rows. What a policy reads. Long names of types | Logins and login triggers follow within seconds. Prepared statements beside a new table, edited stop words, polling loops, invalid statements, and three placeholders were not tried |
| Tools | Only a node's own user gets in without credentials. `--dir`, poolers, scripts for psql, dumps, old stored forms, RSA-PSS, a removed voter | The HTTP port is open, and `sslmode=prefer` checks nothing |
| Open jobs ([740](740-a-links-own-delay.md), [741](741-a-job-costs-only-its-own-tables.md)) | Jitter. A capped slot outlives open jobs, and one that cannot resume costs its own tables | Bookmarks are not incremental. A relay that starves its jobs is not left. No thin link's p99 was measured. Loops over all jobs, and decoders that oust each other |
| Indexes | One id, and timeouts while a query builds one | |
| Releases and tests ([761](761-failures-in-whole-runs.md)) | Format 10 has samples. Each release has a version. The runner's last line. No marker takes any failure | `make upgrade` from the three oldest releases. Older loosened tests, and the markers of races, were not gone through |

## What the fixes cost

- `WAIT FOR LSN` and `max_staleness` fail while a host of the URL is silent or refuses the decoder. With two hosts a wait took 15 to 29 ms, from 7 to 11. Those are quick builds on an overloaded machine.
- Behind one address, a slow standby sets the replicas' lag, up to 5 s. Beside a healthy one, lag went from 4.2 to 5.1 ms to 5.8 to 6.2.
- A statement that reads both tables and some parts of the catalog waits about a second while the source is written to, and fails after 60 s with no decoder. The decoder adds a query and a small commit each second.
- More errors beneath a handler, and a few rare forms, are `0A000`.
- With `pgoutput`, more copies beside rolled-back savepoints, and a count in the background after each rewrite or `TRUNCATE`. Of 54 migrations 44 still flow and 7 copy one table, as before, measured before those counts were added.
- The slot may hold 11/16 of its cap, from half. A steady long link is 95% used, from 97%.
- Voters with no leader wait up to 30 s for a decoder that they have had. That narrows the guarantee that losing a decoder delays no commit, when the voters have lost power too, and is still to be settled. A frame has 11 more bytes.

## Searches

All were model-run, by models that wrote none of the code.

| Of | Part | Finds | Caused by our fixes | Still open |
|---|---|--:|--:|--:|
| `d86555c7` | The promises, under faults | 5 | | 2 |
| `d86555c7` | The core behind `pgoutput` | 6 | | 0 |
| `d86555c7` | Clients | 15 | | 0 |
| The fixes | Tools, admission and indexes | 5 | 4 | 0 |
| The fixes | The core | 4 | 2 | 1 |
| The fixes | Disks and SQL | 6 | 4 | 1 |

The check of promises recorded 12 runs, with 88,850 commits and 288 faults, and found no lost row or wrong answer. Four runs with 100 to 200 open jobs did not catch up in 70 s. It also took the first 38 of the 112 promises
that the last check had not reached, up to those on exclusions: 23 were kept, 8 kept in part, 6 broken by its finds, and one barely judged.

**No one else has tried** what was merged after `1b3ebde0`: the mends of those last three searches' finds, the counts in the background, the later work on exclusions and old voters, and the fixes of arrays and whole rows.

## Tests that were changed

[760](760-changed-tests-reviewed.md) is an independent, model-run review. It found six laxer tests, of which four are restored. **Two are still laxer:** `a_view_that_is_slow_to_print_gives_way_to_a_migration`, and
`a_copy_loses_an_excluded_column_that_has_taken_a_dropped_ones_name`. Three tests were changed after they had failed: that of the slow view, the tests of plans, and that of the samples. [761](761-failures-in-whole-runs.md) has the causes,
which are all by reading. Nobody has reviewed the last form of the latter two, which only wait longer before they assert.
Three new tests were changed too: one that listed the publication's own comment, an expected failure whose form had been mended, and the set-up of a restored test. Several new tests were not seen failing on the old code, mostly those of open jobs and of exclusions.

Two branches of speed work are still parked in the history, as `45fa12ee` and `0fc529f5`.
