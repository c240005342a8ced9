# 335: The source's passwords

- **Topic:** Security

**The problem.** Each user needed a second password, in `users.toml` on every node, and PgBouncer's `auth_query` failed.

**Options.** Only the last was built.

| Design | Why not |
|---|---|
| A replica tries each login on the source | SCRAM gives it no password to try, and logins would stop whenever the source does |
| A message of their own between nodes, kept in memory | Every relay would need it, and a replica that restarts would have none |
| In the stream as they are | Logs, stores, base backups and kept copies would all hold verifiers, for days after a change |
| **In the stream, encrypted** | Chosen |

They ride with the roles' settings, which are read once a second. The key comes from the random secret that `users.toml` already has on every node. `node.key`
was the first idea, but a cluster has two of those while its certificate is renewed. The encryption is deterministic, so an unchanged password sends nothing.

A user in `users.toml` keeps that password alone, so that its `--tables` cannot be got around. A kept copy takes no password of the source's, since it hears of no
change. A node that is not ready answers a failed proof with `57P03` for every name: it cannot know the password, and must not show which names are in the file.
