# Remembering a dropped role wherever anything survives

- **Topic:** Security

**The problem.** A login that is no role reads everything, so a dropped role's name must be remembered, and the source keeps no
trace of it. [The names](229-a-login-is-a-role.md) travelled only downwards. A decoder that had lost its disk never got them
back, so the next empty replica let the login read every table. A standby decoder never had them at all.

The options were weighed by reasoning. Only the chosen ones were built.

| Option | Verdict |
|---|---|
| A new decoder asks replicas once, with the protections | It waits for a replica only if something was kept off. It misses one that is down or further down a chain, and the standby |
| The names in each progress report | They go only downwards too |
| **A lasting exchange with each upstream and partner** | Chosen. The set only grows, so a union is always right. It costs one quiet connection for each upstream |
| A table or comment on the source | The decoder may not write there, and a restore would take it back |
| A mark in `users.toml` | Operators overwrite that file with their own copy, and 0.1.0 refuses unknown fields in it |
| **A file of its own among the credentials** | Chosen for when every data directory is lost. Without credentials there is nothing to guard: anyone can take any name |
| Every user must be a role unless marked | The only rule that needs no memory. It would refuse every login that 0.1.0 let in under a name of its own |

The rows in the stream stay, so that a new replica has the names before its first login. A node that hears of a name late ends
the sessions that it has let in under it.

**What cannot be had.** Take two histories: a user was a role that has been dropped, or was never one. If every data directory
is lost and `roles.txt` was not kept, the source and the credentials are the same in both, so no rule can tell them apart.
The same holds for as long as the only node that knows is down. The packaged unit mounts `/etc` read-only, so there the
replica warns, and the operator writes the file.

**Cost.** A name is never forgotten, and each second that brings a new one rewrites the file. A source that makes a role for each
lease, at 10,000 a day with names of 40 bytes, adds 0.4 MB a day.

## Kept copies

`--salvage` waited for roles that a copy of 0.1.0's store will never get, and bound the operator to whatever role had the name
in the manual. With credentials a login stays bound, or the copy would be a way around the grants. Without them nobody is bound.

## Bound roles during migrations

A plain role and a login that is no role each ran seven queries for 30 s, on a crowded machine. Five times a second the source made
a table, added a column and added a partition, and every 2 s it replaced one table. The worst time of a login and its query:

| The role reads | With few tables | Beside 3,000 | The other login |
|---|---|---|---|
| An older table, view or granted column | 0.24 s | 0.45 s | 0.37 s |
| The table that is replaced | 4.6 s | Over 10 s | 1.1 s; over 10 s beside 3,000 |
| A table that it is denied | 4.6 s | Over 10 s | |

6 of 34 reads of the replaced table were wrongly denied with `42501`, since no mirror had the table of their snapshot. That is
now `55006`, which is tried again. The wait for a new table's grants remains: ending it needs grants in the stream.
