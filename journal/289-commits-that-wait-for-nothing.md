# Commits that wait for nothing

- **Topic:** Behind PostgreSQL

Once [the catalog comes from the WAL](288-the-catalog-from-the-wal.md), the poller stops. It did more than read tables, and
each of its other duties needed a new home.

| It guarded | Now |
|---|---|
| A copy's snapshot sees every commit that has gone by ([200](200-the-physical-wal.md)) | The stream remembers the commits that no snapshot has shown yet. A copy that misses one does not begin, and the restart point does not pass one |
| A mirror is newer than the change that it covers | Changes are numbered, and a mirror covers those that showed before it began |
| No replica is ahead of a synchronous or a synchronized standby | Each commit still waits for a glance; see below |
| Landmarks after DDL | The DDL's own commit is the last commit, which proves the history as any other does |
| Namesakes of tables and types | Worked out from the rows, at the commit |
| Views, overloads, casts and collations | A commit that may change one waits for a reading of those alone, and replicas pass over the commits up to that |
| Large objects | A commit that makes one waits for a glance |

## A trial that was taken back

At first commits waited for no glance while a probe of the last 250 ms had found that the source named no standby (`e29677fb`).
Nothing in the WAL tells of a reload, so a standby that had just been named was not waited for until the next probe. That is a
weaker guard than 0.1.0's, and `a_commit_is_passed_on_only_once_it_shows…` passed only with a new wait. Both are undone.
So the title is not quite true: every commit waits for one cheap query, of which there is one every 2 ms at most. The lag of
the trial was never measured, so neither was this price.

## What still waits

A view's digest and an overload's arguments rest on catalogs and texts that are not followed. A commit that touches a column of a
table under a view therefore waits, even if it only adds one.

A commit that makes an expression index, or a virtual column, waits two round trips for the text. Fetching that beside the
stream was designed and not built. A text that names the database's own objects is fetched again after any change of a
function, and replicas would meanwhile drop the index, and then build it anew.

A reading that is taken only on demand would, for a stream that lags by a minute, have replicas pass over that whole minute.
So while the stream lags there are two readings a second, and a commit is passed over only up to the first that saw it.
