# Whole transactions for a table that starves

- **Topic:** Behind PostgreSQL

## The problem

[A job that rolls back a savepoint](700-when-pgoutput-cannot-be-trusted.md) has each table copied that was migrated beside it. If every job overlaps the next and another migration,
[the table never answers](bugs/table-starves-beside-overlapping-jobs-and-migrations.md). No copy can end that: the next job's rows are truly in doubt.
The sender looks for concurrent aborts only while it streams, so a transaction that is sent whole is sound.

## When to ask for them

Only the last was built.

| Option | Why not |
|---|---|
| At the first doubt, in place of the copy | One table's trouble would hold up all commits for as long as the job takes to send |
| At the second doubt in a row | One migration beside three jobs gives three doubts, and starves nothing |
| **At a doubt for a migration that is later than the table's first doubt, if it has not been whole since** | Chosen |

Partitions count as their root. With a new partition for each job, each is doubted only once or twice, and yet the parent never answers.

## That alone does not end it

A copy first waits for its table's writers, and each migration began that wait anew. So a table that was migrated more often than its writers ended was never copied, with or without savepoints.
The new wait served only to let the copy forget the former names of labels. With `pgoutput` the table now keeps those, and the wait goes on: any change that can hide a writer gives the table a new id.

## When to stream again

| Option | Why not |
|---|---|
| Once the transactions that were open have ended, as after a failure of the sender | The table would starve again at once, and answer only now and then |
| Once no open transaction has overlapped a migration | One long job would then be sent whole, which holds up every table. Streaming it costs one copy at most |
| **Once the table is whole, and has not been migrated for 10 s** | Chosen. The pause doubles with each relapse, so slower migrations end in few reconnections too |

## What it costs

Two reconnections, at each of which open jobs are read again. Between them a large transaction leaves the source at its commit, and later commits wait for it.
The decoder stores none of this. After a restart the table starves for two more jobs.
