# Reading the first work on speed after 0.1.0

- **Topic:** Testing

**The problem.** Six pieces were written at once: short plans, the tree of segments, parallel folds, the cache of pages,
indexes in the stream, and the keeping of roles' names. Each was read by someone who had not written it, mostly before
it was merged, and then tried on real processes with PostgreSQL as the oracle. The scripts are not in the repository.

## What was tried, and what it found

| Piece | Tried | Found |
|---|---|---|
| Short plans | 2,209 queries, about 1,060 of which ran by row: keys of related types across joins and `IN`, and some 150 odd shapes. Each as text, prepared, and as a report. About 50 with parameters. 24 migrations, grants and paths under kept plans, for three roles. Cursors, old snapshots, and a transaction's own writes | A run ignored `statement_timeout`, and succeeded after 3.8 s of 0.2. Two forms worked only until their rows were too many, since reports refuse them. `ORDER BY current_schema` meant an output. All mended |
| Names beside excluded columns | Subqueries, `NATURAL JOIN` and `GROUP BY` | **A wrong answer, in 0.1.0 too.** The name of an excluded column fell through to another table's. Mended |
| Segments: the tree, folds and the cache | Keys, ranges both ways, joins and sums in old snapshots, beside 807 jobs with savepoints, some dozens of folds, and 8 kills. Only the last 215 jobs ran with all three pieces | Nothing |
| Indexes and bounds | 4,300 reads beside concurrent drops, rebuilds and detaches. Excluded columns, odd names, and a held lock | By reading: a deferrable constraint's index was called unique, though `session_replication_role` lets duplicates commit. Mended |
| Roles' names and hidden defaults | The cases of [247](247-siblings-of-the-fixes.md) again | Three of their leaks are gone |
| The application's load | Read only | Its percentiles left out the requests that had no answer. A replica that failed every query passed. A missing heartbeat row and a stale report went unnoticed. All mended |
| `jsonb` in one pass, floats, `ltree`'s queries, PostGIS; the form of catalog changes | Read, and the earlier cases of the WAL's types run again | Nothing |

## The tests that had been changed

Every change since 0.1.0 that removes a line of a test was read, up to the start of this work. Three tests no longer promise
what they did:

- `formats::directories` asks for a sample of each kind of file only once its version is in `RELEASED`.
- `not_even_if_the_two_go_on_from_one_place` passes because it now asks `freshet_position()`. A bare LSN can still mislead.
  The guarantees say so, and no test shows it.
- A superuser without PL/pgSQL now sets a table aside where it copied it. Both cases have a test.

## What is left

- A streamed read of one table can run past `statement_timeout` and succeed, if its filter is costly: 5 s for 4,000 rows.
- `WHERE a.id = $1 AND EXISTS (… c.a = $1)` is `42P18` if one column is `int` and the other `bigint`.
- Comparing a date past the year 294276 with a timestamp is `22008`. `time` does not convert to `interval`.
- Some statements that PostgreSQL refuses are answered: `GROUP BY` a replica identity as though it were a primary key, and a
  name that is ambiguous only because of an excluded column.
- By reading: after an upgrade, replicas learn a table's excluded names only when its definition is sent again. Gaining an
  index's description does that, so only a table with none stays as it was.
- By reading: the file of roles' names only grows, and is rewritten whole for each new name.

## Wrong guesses

- **Keys of different types across a join** seemed the likeliest wrong row. There was none: the keys only have to include
  the matches, and the whole condition is asked again. The one wrong answer came from a column that is not there.
- **A detach and an attach between two readings** seemed able to leave a false bound. No read ever saw one.
