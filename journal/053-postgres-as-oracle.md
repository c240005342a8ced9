# PostgreSQL as the oracle for concurrent sessions

- **Topic:** Testing

## The problem

Scripts of one session cannot show whether locks behave as PostgreSQL's do. That takes several sessions, and the
answer "it blocked", which a test usually infers from a timeout. On a busy machine that inference is wrong.

## What we do

Three sessions run one statement at a time on PostgreSQL and on two primaries, one of which makes every transaction large.
After each statement the test waits until all that is under way is answered, or is blocked *by the server's own
account*: `pg_blocking_pids` there, `lock_waits` in `/status` here. `lock_waits` counts only waiters whose lock someone still
holds. Making that exact showed a flaw: for a moment after ROLLBACK TO, the search for deadlocks still took a large
transaction for the holder of rows that it had let go.

## What did not work

- **Choosing the deadlock's victim**, by setting `deadlock_timeout` before each statement. It worked on PostgreSQL. But here
  a waiter starts its wait again when the holder's lock moves to the store, and so becomes the last to wait. Now each system must
  find the deadlock, with one victim, and everything is rolled back.
- **RELEASE of an inner savepoint** in random stories. A PostgreSQL session that then waits for its rows was still waiting
  after the outer savepoint had been rolled back.

## What it found

The first run was 240 seeds in 30 groups, of which 16 failed.

- Under REPEATABLE READ, `ON CONFLICT DO NOTHING` passed over a row that the snapshot did not show, where PostgreSQL gives
  `40001`. `DO UPDATE` went round for ever. Both now go through `Writer::offer`.
- Three harmless differences, which `docs/sql.md` lists and the random stories avoid.

Reading the code found a worse one, which those seeds had not. A waiter judged a row by its key's newest version. If the row
had moved and another had taken its key, the waiter skipped it: `UPDATE t SET v = v + 1` silently missed rows. To measure it,
two sessions updated all of a 12-row table for five seconds, while four moved rows and two updated single ones.

| | Updates that met every row once | That did not |
|---|---|---|
| PostgreSQL 15 | 36 | 0 |
| Reading the store's older versions if the newest is an insert or a delete | 3,673 | 134 |
| Also if it is an update, and if the statement has itself written at the key | 1,871 | 0 |

(PostgreSQL's count is low because each deadlock costs it a second. The machine was shared, so compare only the zeros.)
Older versions can be read only once the log is synced and applied, which would slow a job that meets busy rows. So
the primary notes when any key last changed, and looks only if that was during the statement. The other options were a new kind of
change in every format, or `40001` for every row that was replaced; neither was built. At first garbage collection
could remove the trail: on two starved cores, a story updated 999 rows of 1,000 in four runs of seven. Now the store keeps
the delete of a moved row for as long as any reader is older.

After these fixes, 2,400 further seeds agreed with PostgreSQL 19. Two of the seeds from 6000 to 9000 showed a fourth harmless
difference, an insert that waits too long, which is listed but not avoided. One run of the usual seeds, on two cores of a busy machine, failed, and its
output was not kept; 44 more such runs passed. Looking for a cause found one race, now closed: an insert could miss a
holder's write on its way from memory to the store, and report a duplicate instead of waiting. We do not know that this was the cause.
