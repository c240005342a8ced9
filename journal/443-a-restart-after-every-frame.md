# A restart after every frame

- **Topic:** Testing

The worst bugs of the physical WAL lost or repeated rows when a session ended at one particular frame, or at two. Thousands
of random kills had missed them: a frame fills at 1 MB, bookmarks come every 32 MB, and the simulator has no PostgreSQL source.

## The options

| Option | Why or why not |
|---|---|
| Kill a real decoder at a fail point after each frame | It would cover the files and sockets too. But a restart takes about a second, and one story has thousands of pairs. Not built |
| Store recorded WAL in the repository | It would be of one version, and no story could be changed without a recorder anyway. Not built |
| Record on a real server in the test, and replay in memory | Chosen. A session costs a few milliseconds |

## What it does

[The test](../tools/e2e/tests/e2e/postgres_source/wal/replay/mod.rs) plays a story on PostgreSQL. After each step it keeps
the catalog's rows, the snapshot, the locks, the aborted ids and every table's rows. The real `WalReader`, `Translator`, `Judge`
and `Follower` then read that WAL, with [sizes](../crates/translate/src/budget.rs) so small that each record is a frame.

Each story is searched three times: with the catalog polled, with it followed, and with it followed while the source position
is held back. A session is ended after every frame by each of seven outages. These keep or put back the slot, restart the server
or not, and let the source go on by no step, a few, or all. The next session is ended after every one of its own frames too. For
those pairs the outages take turns, since all 49 combinations would take about thirty times as long. `REPLAY_ALL=1` tries them,
and has not been run to its end.

After every frame, each table that a model of a replica would answer for must have the source's rows at that position. In the
end all must answer, and the ledger must never have raised its alarm.

| Story | Sessions | That resumed a job | With a backlog |
|---|--:|--:|--:|
| Jobs with savepoints, beside small commits | 7,182 | 2,228 | 4,045 |
| Reloads | 4,420 | 510 | 1,193 |
| Transactions older than the slot | 2,401 | 434 | 1,140 |
| Prepared transactions through a crash | 4,842 | 514 | 2,954 |
| Each of twelve with generated DDL, around a load and within a copy | 1,200 to 2,100 | 0 to 57 | 100 to 280 |

These are from its first run, with runs of 200 bytes.

## What it finds

Five old fixes were undone, one at a time, with the ledger switched off. The stories were written with those bugs known, but
name no frame and no fault.

| Bug | Outcome |
|---|---|
| `crash-repeats-a-commit-older-than-the-slot` | Found: three rows of a table with no key came twice |
| `job-is-lost-when-another-resumes` | Found: three rows were lost |
| `prepared-savepoint-older-than-the-slot-is-lost` | Found: an update was lost |
| `job-resumed-twice-repeats-its-rows` | Found, with the position held back: an update came without the row that it is based on |
| `reloaded-table-is-empty-after-a-restart` | Missed at first; now found: the table was empty |

The last needs a frame to fill amid the rows that a commit still has buffered, and so a row that is much larger than its WAL.
It was found once the story of reloads had gained a compressed value.

In the present code it has found nothing, also with 120 generated stories. The usual stories pass on PostgreSQL 15 and 18.

## What it cannot see

The test has its own poller, copier and order of calls, written after those of the crate `postgres`. A mistake in the real ones
escapes it. So do the decoder's files, a bulk lane that runs ahead of a crash, copies in ranges, standbys, restores and `pgoutput`.
