# Checking an application's queries, and a design for forwarding the rest

- **Topic:** SQL

## `source check --queries`

[The command](../docs/setup.md#check-your-queries) asks a running replica to prepare each query. The other way was to build the catalog in the
command's own process, from the source. That needs no replica, but would be a second path to the same verdict, which could drift from the first:
a refusal depends on the mirror, the source's overrides, rights, exclusions and the machine's collations. A replica has them all.

The source prepares each query first. That gives the parameters their types, and keeps a query that is simply wrong out of the list of refusals.
Nothing is run, so a file of writes is harmless, and a refusal that depends on a value is missed.

## Forwarding, which is not built

With `--forward URL`, a replica would pass a statement that it refuses with `0A000` to a PostgreSQL server. Each guarantee needs its own mechanism:

| Guarantee | Design |
|---|---|
| The same role, and no borrowed rights | Log in as that role, with SCRAM's client key from the session's own login. A service user with `SET ROLE` will not do: `set_config('role', …)` within a query undoes it. Refuse for users who logged in another way |
| Nothing excluded, and nothing outside the login's tables | The text cannot show what a view or a function reads, least of all text that we could not bind. So refuse to forward at all if the cluster excludes anything or ignores row security, or if the login is held to some tables |
| Read only | `BEGIN READ ONLY`, the extended protocol so that there is one statement, and `ROLLBACK`. That does not stop `dblink` or `pg_terminate_backend`, so require `pg_is_in_recovery()` there unless the operator says otherwise |
| The same settings | Send each that the session has, with `set_config(…, true)`, and refuse if one is not taken |
| Never less than the session has seen | Check the server's system identifier and its timeline's history, and wait until it has replayed the session's position, in the same connection. Afterwards raise the session's position to the server's, so that its next read here waits too |
| One snapshot | Forward only outside a block, or under `READ COMMITTED`, and only before a row has been sent. No cursor is forwarded |
| Bounds | A few connections for each node, a queue with a deadline, and `statement_timeout`. A cancel is passed on |
| A record | A count of forwards beside that of refusals |

A statement that is prepared must keep its result's types, whichever side runs it later. The tests that it needs are the generated ones of rights and exclusions with
every query forced onto this path, and a failover of the server beneath a session that reads a counter which only grows.
