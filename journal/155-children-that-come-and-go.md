# Children that come and go unseen

- **Topic:** Behind PostgreSQL

**Problem.** [150](150-a-hostile-administrator.md) left a wrong answer: a partition that is attached and dropped between two readings
of the catalog leaves no trace there, so a replica showed the parent without its rows beside other commits of that time. Three tests
now show it: with the decoder paused, with it down, and with inheritance. Each failed before this change.

| Option | Why not |
|---|---|
| Hold parents back after a restart or a long gap between readings | Two transactions fit in any gap |
| Hold them back whenever the stream has a row of an unknown table | A table that is filled, attached and dropped sends none |
| The statistics of `pg_inherits` | They come up to a second late, and may be lost |
| An event trigger | It takes a superuser, and puts our code in the way of every migration |
| Let the source's plan cache tell us | Chosen |

**Choice.** Whatever gives a table a child invalidates that table in every session's caches. A prepared statement with the table as a
`regclass` constant is then parsed again, without a lock on it, and `'now'::timestamptz` in the same statement tells when. One such
statement for all parents rides with each fingerprint. When its answer changes, one for each parent says which. That parent is altering
for the stretch, like any table that has changed, and nothing is copied. It stays so for one more reading, since a commit shows a moment
before its invalidations are sent. `source/parents.rs` has the argument.

**What it costs.** A new session knows nothing of the time before it, so after a restart or a reconnect every parent is altering until
the stream has caught up. Partitions themselves, and all other tables, answer as before. `ANALYZE` of a parent, or anything that empties
the plan cache, holds it for two readings. PostgreSQL does not promise this use of its cache, but it needs the dependency for `nextval`,
and the tests would fail on a version that lacked it.

**What else has that shape.** Renames, keys, persistence, labels and publications all write a row whose `xmin` or oid we compare. A table
that is swapped in and out again renames the one that it replaces. One that is made and dropped unseen never exists on a replica.

**A second bug.** With `publish_via_partition_root` the partitions were set aside, but their rows, sent under the root's name, were stored
as the root's own. Once the remedy had been followed, they showed beside the copied partitions' for good. A partitioned table now
receives no rows. We did not make such publications stream: the sender names no partition, and says nothing when one is truncated. The remedy
now also offers a second publication, since changing the first would break subscribers that rely on it.
