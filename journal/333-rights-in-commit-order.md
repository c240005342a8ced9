# 333: Rights travel in the stream

- **Topic:** Security

**The problem.** Grants came from the mirror, which is read beside the stream and is a second or more late. A replica could show the commit after a `REVOKE`
to the role that had lost the table. With row security that would be worse: `ENABLE ROW LEVEL SECURITY` and the first private rows often commit together.

**Options.** None but the last was built, so the costs of the others are worked out and not measured.

| Design | Why not |
|---|---|
| Wait for a current mirror at each statement | Any DDL outdates the mirror. At 50 changes a second it is never current |
| Mark only changes of rights, and wait for those | Every new table is one. Each `GRANT` would stall all bound logins for a reading of the mirror |
| Put all grants into the overrides | They are one row. Each `CREATE TABLE` would send all relations again, and end every kept plan |
| Put them into each table's definition | Views, schemas and roles have none, and the decoder would store and patch them |
| **Rows of their own, worked out from the catalog's rows** | Chosen |

Both front ends already keep `pg_class`, `pg_namespace`, `pg_authid` and `pg_auth_members` for judging tables. One function now compares what follows from
them, and the result is one more object of a catalog change. A relation has its own row. The roles and the schemas have one each, since a statement needs the
whole graph and asks about names that do not exist. The decoder stores none of it: each session sends all again with its first reading, before which replicas
show nothing. An object that is dropped while no decoder runs leaves its row behind, which nothing reads.

**Too early is wrong too.** The first idea was to apply a polled change at the first commit that it may precede, since an early `REVOKE` harms nobody. But an early
`GRANT` shows the rows that its own transaction deletes. Under steady DDL replicas do show a commit while the next change has begun. So a change lists its objects
as changing until its end, and only statements that rest on those wait.

**Three holes that the poller had.**

- Its fingerprint had only the decoder's own role. No session is told of `ALTER ROLE … NOBYPASSRLS`, so it now hashes all of `pg_roles` at each reading.
- With the WAL and a polled catalog, a commit of another database was skipped, and glances went on for up to half a second. One that invalidates a shared
  catalog's row now waits for a reading. `pg_shdepend` is shared too, but not cached, so other databases' tables cost nothing.
- `CREATE POLICY` writes no row of `pg_class`.

One gap is left, with a polled catalog. `pg_roles` shows no `xmin`, so `SUPERUSER` or `BYPASSRLS` that is taken and given back between two readings goes unseen.
That has [since been closed](bugs/role-altered-and-restored-between-readings.md).

**Open snapshots.** PostgreSQL checks the latest grants, even under `REPEATABLE READ`. A replica does too, by a second view that lasts for the check. A role that was
set, and may be set no longer, refuses its session's queries. PostgreSQL lets it go on.

Grants on PostgreSQL's own relations, and the answers of `has_table_privilege` and its kin, still come from the mirror. A change of rights outdates it, so they wait.
