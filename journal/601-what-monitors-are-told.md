# What monitors are told

- **Topic:** Operation

Load balancers and monitors ask a standby how far behind it is, and take it out of service if the query fails.
[A replica now answers them](../docs/tools.md), with its own state.

- **The received position is what has arrived, and not what is shown.** The usual query for lag says 0 when the two are equal. With one
  value for both, a replica that was minutes behind would have said so too.
- **What a node does not count is NULL, and never 0.** A zero would draw a flat line that somebody would trust. The price is that the newest
  postgres_exporter, by its source, skips a row of `pg_stat_database` that has a NULL. What cannot happen here, such as an insert, is 0.
- **Views of what a node lacks are empty:** slots, origins, WAL files, the progress of vacuums. `pg_ls_waldir()` is open to every role, since it
  lists nothing. The origins are not, because GitLab chooses its query by whether it may read them.

Debian's postgres_exporter is in the tests. pgdog and GitLab were not run: their queries were copied from their sources.

## With them

- **Every value of `extra_float_digits` is followed.** Supabase sets 0, and a replica used to refuse even `SELECT 1` there. Only values that a replica
  holds as text, and that may have a float in them, are still refused under 1.
- **An operator's certificate** is shown on the SQL port only. Nodes still know each other by the cluster's own authority.
- **An exported snapshot** is one node's, and lasts as long as its transaction. That is enough for `pg_dump --jobs`.
- **`CONNECTION LIMIT`** counts a role's sessions on each node, as a standby does.
