# What is kept off stays off, wherever the source copies it

- **Topic:** Security

**The problem.** `--exclude-columns users.password` kept the column off `users` and its children, and nothing else. pg_repack's log has a
column of the row type of `users`, and so showed every password that was written. A migration's `users_new` showed all of them.

## Row types

| Option | Verdict |
|---|---|
| Cut the excluded field out of each value | It needs a parser for nested rows in both front ends, and does nothing for row security |
| Drop the column in silence | Row security is heeded with no flag, so `SELECT *` would differ from the source's with nobody having asked |
| **Set the table aside, and drop the column's values too** | Chosen. The reason names the column, and one flag gives the rest of the table |

A row type also stands for the tables beneath it, and a composite type for the tables that are made `OF` it.

A table that is only left out of `--tables` does not make its row type private. That was the first plan. But following `history` alone, with a
column of the row type of `users`, is [supported and tested](bugs/row-type-of-unfollowed-table.md), and whoever names `history` has chosen it.
One that is left out of `--publication` does, since a table can join that through its schema, unnamed.

`pgoutput` streams an open job's rows before the catalog shows its new column, or the domain that it has just made. So while any protection is in
force, a value of a user's type that the table is not known to have is dropped. If the type turns out harmless, the commit's proof fails and the
table is copied. That was already so for an enum. It is new for types that are held as text, such as `citext`.

## Columns of the same name

| Option | Verdict |
|---|---|
| Treat `users.name` as `name` everywhere | It would take `products.name` from those who have it today |
| Call a table new if its oid is above that of `users` | It needs no memory, but most old tables are younger than `users` |
| Set a new table aside | The swap would then leave `users` without rows for a whole copy |
| **Remember the old namesakes, and exclude any other** | Chosen. A column that is added or renamed counts as new too |

The old namesakes must outlast a lost disk, or a table made meanwhile would pass for old. They travel in the map of excluded columns, which replicas
already keep, under an empty name. No column can have that name, so the stored form is unchanged. Where two accounts differ, the exclusion wins.

A lifted namesake becomes an old one, so `--lift` is needed once. A lifted row type is not remembered, since it could not be told from one whose table
got its row security later.

**Not covered.** A trigger that writes `to_jsonb(NEW)`, or a copy under another column's name, cannot be seen in the catalog.
If one job adds a private row type as a field to a composite type that a followed column already has, and fills it, those values reach the spools
of decoder and replicas. The commit sets the table aside, so no query shows them.
