# A login is the source's role of its name

- **Topic:** Security

**The problem.** A role that the source refused a table read it on a replica, and `pg_has_role` ignored its arguments. The
mirror already had every grant. But it is seconds late, may be missing, and costs too much to read for each statement.

The options below were weighed by reasoning. Only the chosen ones were built.

## Where a statement gets its grants

| Option | Verdict |
|---|---|
| From the mirror of its own snapshot, as catalog queries do | It must be as new as the tables, so a read by key would wait for seconds after each migration. An open snapshot would also keep a revoked right, which PostgreSQL's does not |
| The node's latest grants, by name | Late grants would be those of another table after `RENAME`, which is a leak and not mere lateness |
| **The node's latest grants, by oid and column number** | Chosen. Late grants are still those of the right object |
| Grants in the stream, in commit order | The only way to a `REVOKE` that is never late. It needs an exact signal for changes of the catalog first |

A table's definition has no oid, so the decoder writes one reserved row for each table, in the commit that defines it. A
column's number follows from the gaps that definitions have already. A view's oid comes with its query.

A task parses the grants when their pages change. A statement that they let in costs one more lookup in the store and a few
in hash tables. One that they do not let in waits for a current mirror before it is denied, since a migration may have made
both the table and the grant. Superusers and logins that are no role need no grants, and so no mirror.

Shared plans know no user, so the check is made at each execution, where the table is looked up. With grants on columns, the
path for reads by key takes a query only if every name in it is a granted column. Any other goes to the binder of reports,
which marks denied columns and fails at the four places that resolve a name or a star.

## Who is a role

Roles travel with the settings and not with the mirror. Otherwise nobody could log in while the mirror is missing, since no
name could be shown to be free.

A login that is no role reads everything, as it did in 0.1.0. So `DROP ROLE` must not turn a bound login into a free one.

| Where to remember a name | What forgets it |
|---|---|
| A file on each replica | A new or emptied replica |
| A row in the stream that is never deleted | A new copy of all tables |
| A file on the decoder | A new or emptied decoder |

At first only the last two were used. But a decoder that loses its disk copies all tables afresh, so that one fault defeated
both, and a dropped role's login read every table. Then all three were used, which [still leaked](231-remembering-dropped-roles.md).
A role that is made and dropped between two looks, a second apart, is never seen.

## What went wrong

`pg_has_role` is false for a login that is no role. But `information_schema` shows keys only to members of a table's owner,
so such a login would have lost them. Within those views alone, it counts as a member.
