# Views in commit order, without locks

- **Topic:** Behind PostgreSQL

**The problem.** No view was replicated. A view's text can be had only from `pg_get_viewdef`, which locks every table beneath the view. The poller, which every commit waits for, must never wait for a lock.
The text also changes when the view does not: a table, a column or an enum's label is renamed.

| Option | Why, or why not |
|---|---|
| The poller asks for the text | A migration's lock would stop all commits, or the view would have to be set aside at each |
| Read the rule's parse tree | It needs no lock, but it is PostgreSQL's private format, and another in each version |
| Views are simply part of [the mirror](192-a-mirror-of-the-catalog.md), and wait when that does | Any `TRUNCATE` would stop every view, for seconds beside a large catalog |
| **A digest in the stream, and the text in the mirror** | Chosen |

The poller computes a digest of each view's rule and of the names of all that it depends on, from `pg_depend`, with no lock: 25 ms for 1,002 views, and only when the catalog has changed.
The digests are among the [overrides](160-overrides.md), so between the two readings around a change replicas have both the old and the new, and the view waits. A text is used only with the digest
that it was read under. PostgreSQL prints with the latest names and not the snapshot's, so the digests are read before and after, and a text is dropped if they differ.

**On our own primary** a view is a catalog row with its SQL. SQL alone would change its meaning when a table gains a column or an earlier schema gains a namesake. So the row also has the tables that the
names meant, and how many columns each had. That list is what `DROP` checks, too.

**Access by table** is checked where a name is looked up, which every execution does, shared plans included. A view is read with its maker's rights, unless it is `security_invoker`.
The list is in `users.toml`, not in the source's grants: users here are not roles there.
