# A change costs the same beside any number of open jobs

- **Topic:** Behind PostgreSQL

## The problem

With 300 open jobs, [a purge](bugs/purge-beside-open-jobs-holds-up-commits.md) or [rows under an outer savepoint](bugs/rows-under-an-outer-savepoint-hold-up-commits.md) held up all commits,
and [many tables](bugs/jobs-that-write-many-tables-overrun-the-decoder.md) took the decoder over its budget. Each figure below is from one run of a quick build, on a crowded machine.

| Load | Before | After |
|---|--:|--:|
| A small commit after an open delete of two million rows | over 20 s of processor time | 0.9 s |
| The same after 1.2 million rows under outer savepoints | over 20 s | 0.1 s |
| The decoder's peak, with 300 jobs that each write 5,000 partitions | 317 MiB | 157 MiB |

## Who has inserted a key that is deleted

Only the chosen option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Keys by table | A purge of the table that the jobs write is as slow as before |
| One Bloom filter for all jobs | A job that deletes its own rows passes it every time, and then costs a search of all jobs |
| One exact map | About 25 bytes a key, and it cannot be spilled |
| Watch only rows of a `COPY` | `pgoutput` does not say which those are, and 300 such jobs are as slow as before |
| **A table of four-byte clues: 16 more bits of the key, and 16 of the job's id** | Chosen. A clue costs one job's list. It is filled only when a delete comes, and made anew when it is full |

A job now keeps exactly its last 1,024 keys, in their order. Before, it kept up to 2,048, and sorted them for each run.

## Whose a spilled savepoint is

PostgreSQL's own answer, `pg_subtrans`, is an array on disk that is indexed by id. Here, each of 300 resumed jobs would rewrite most of its pages. So the blocks stay by job, and have Bloom filters.
A savepoint that is found is remembered until the next spill. Only an ancestor of the latest savepoint can log again, so that is a few searches for each job.

## A job's tables

Parking a whole ledger would read 5,000 entries back for each run of 4 kB. So entries are spilled and not looked at, and may be noted again. Repeats are dropped whenever the spilled entries have doubled. The tables' totals go the same way.

A row's destination was sought among all its job's truncations, and a rollback went through all its events. Both now cost what they change.

## An inserter that the second cursor reads

| Option | Verdict |
|---|---|
| Hold the deleter's commit until that cursor has caught up | All commits wait, and the commit is half done when the suspicion arises |
| Ask the source whether the inserter has ended | A truly overtaken one may have committed since, too |
| **Commit, and judge the inserter when its cursor reaches that commit** | Chosen. The remedy, sending it again, need only come before the inserter's own commit |

A resumed job is still judged at once. If the session ended before the verdict, the next would go on from its bookmark.
