# Describing each type once

- **Topic:** Behind PostgreSQL

**Problem.** In [150](150-a-hostile-administrator.md), a new column on 1,500 partitions with an enum of 400 labels held all tables for
17 s. No commit passes until the catalog has been read after it, and every reading describes anew each table that has a type of the
database's own. Each column came with all its labels, twice. A profile showed the rest: comparing labels in nested loops, and interning
the enum whenever a column was asked for its type.

**Choice.** A reading describes each type once, and the columns share that. The enum is interned once for each description, and labels are
compared through hash tables. One run of each, on a machine too busy for times to mean much, so these are the decoder's seconds of CPU:

| Beside those partitions | Before | After |
|---|---|---|
| Add a column to them | 5.5 | 1.6 |
| Add a column to another table | 2.2 | 0.7 |
| Add a label | 4.4 | 1.4 |

**What is left.** The catalog that the decoder encodes, compares and writes at each change still has the labels with every table, and so
do the replicas' definitions. Copying those bytes now tops the profile. Storing each type once there too would change both formats.
