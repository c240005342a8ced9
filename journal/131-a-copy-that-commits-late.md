# A copy that commits late

- **Topic:** The store

**Problem.** A table's copy runs beside the stream, as one large transaction. A replica applies commits in order, and waits at
a large one until it is staged. A copy is read as fast as the source allows, so a slower replica would show every table stale
for the sake of one that it cannot answer for anyway.

| Option | Verdict |
|---|---|
| The decoder commits once every replica has staged it | It does not know the replicas below the first, and the slowest would delay the table for all. |
| Send the copy as small commits | It would fill the lane that must stay short. |
| The replica commits it later than the log says | **Chosen.** |

Copied rows are stored at position 1, beneath every streamed version. So the table is the same whenever they come, provided
that delete markers are kept until then. What remained was to tell a reader whether they have come.

The first idea was to name the copy's transaction in the table's catalog row. But the store takes an old id that it has
forgotten for committed, so an aborted copy would in time look whole. Instead a small commit puts a row in a reserved table,
and the copy itself deletes it: a snapshot sees that row or all the copied ones.

The store records the deferred commit, so that after a crash the replica keeps the spool and does not abort the transaction.
A base backup cannot carry that, since its stream would begin after the commit, so a replica gives none meanwhile.

**Not done.** The feed still sends committed transactions in commit order. A large job that commits just after a copy waits
for the rest of it. The delay that this saves was not measured; in the random test one replica runs with `--apply at-commit`,
and so defers every copy.
