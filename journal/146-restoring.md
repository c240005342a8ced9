# Restoring from a voter or a replica

- **Topic:** Losing the primary

**The problem.** When most voters are gone for good, something must become the primary. The old `promote --lost` took a replica's
store as it stood. But a store's files may hold commits that it has not published: a crash or a stop can come in mid-batch. The new
log then passed their positions, and rows showed that were in no log.

**From a voter** it is simple. The whole WAL counts, since a follower hears of a commit only with the next entry, and the members are
replaced by one new one. The old voters are then strangers to it, even at the same address.

**From a replica,** the store's files are up to eight seconds behind what it had shown, so its own commit log and spools are replayed
first, with no upstream. Then:

| Option | Why, or why not |
|---|---|
| Use the store as it is | The bug above. |
| The same, but refuse if the store may hold later commits | A refusal in a disaster, after nothing worse than a power cut. |
| Find and delete the versions above the snapshot | A second kind of vacuum, which runs once in years. |
| Write the snapshot's rows to a new store | Chosen. It is 25 lines, needs only the visibility rule that every query tests, and reads each row's checksum. It costs a pass over the data; we have not timed it on a large store. |

The rows are written at the log's first positions, and the new WAL starts at the old position with the old terms' ids. So a replica that
was not ahead goes on, or copies a store by itself, and one that was ahead sees the fork, stops, and keeps its data. A new database
id would have had a person empty every replica, including the one with the commits that were lost.

Both work on a copy, which is marked until it is whole, so a restore that fails harms nothing and starts no node.
