# Publishing partitions, and tomorrow's from its first row

- **Topic:** Behind PostgreSQL

**Problem.** A partitioned table was published through its root, as one table. So any partition that came, went or was truncated
copied everything, and one that was detached, changed and attached again kept its old rows for good.

**Choice.** Each partition is a table of its own, listed in the publication by itself. Its changes are then sent whether or not it
is attached, and attaching is only a change to the parent's list of children. Inheritance is the same thing with a parent that has rows.

**What that got wrong at first.** A script makes tonight's partition and starts to fill it a millisecond later, long before we can
publish it. The copy had to wait for that writer, and the parent could not be read for the whole job.

| Option | Why not |
|---|---|
| Always list the parent as well | A partition does not inherit a replica identity, so its updates could fail. |
| Take a new partition for empty | One that was filled and then attached leaves the same catalog rows. |
| List the parent if it has a primary key, and copy before the job's first row | Chosen. |

Every partition of such a parent has the key, and is published from the moment it is attached. When a job's first row names a table
that we do not know, the stream stops for one reading of the catalog and one snapshot. That snapshot sees what the partition held
before the job, usually nothing, and the job streams.

**Given up.** A publication of yours with `publish_via_partition_root` does not say which partition a row is in. Its partitions are
set aside, with the statement that turns that off.
