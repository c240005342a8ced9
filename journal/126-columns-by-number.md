# Columns by number: a guess, and its proof

- **Topic:** Behind PostgreSQL

**Problem.** To drop or rename a column without a copy, a stored row must not depend on names. And the migration that people
fear most, one transaction that adds a column and fills it, must stream. But the sender describes columns only by name and
type, and the catalog hides what an open transaction has done.

**Choice.** A value's place in a stored row is its column's `attnum`. A dropped column leaves a gap, which costs later rows one
byte. A row that ends early reads the column's missing value, which we keep ourselves, since the source forgets it in a rewrite.

The translator guesses the numbers from the names, and encodes. At the commit it has the schemas before and after, and asks
whether *any* list of columns that the table could have had in between fits the description in another way. If one does, the
table is copied.

| Option for the proof | Outcome |
|---|---|
| Match names with the schema before or after | Wrong. After `DROP b; ADD b; INSERT …; RENAME b TO c`, the row's `b` looks like the old one. |
| The same, with types | Wrong in the same way whenever the types are equal. |
| Count, and trust a name only if its catalog row is untouched | Chosen. It cannot tell a dropped column from one that was added in the same stretch, and copies. |
| Send rows with names, and let replicas sort it out | Every reader would need every description, for ever. |

In Wagtail's 185 migrations the proof never failed. "Add, fill, drop the old column, rename the new" passes, since while the rows
were written both columns were there.

**Measured** behind 19, on a busy machine: adding and filling a column of 10 million rows took no copy, and nor did truncating
and loading 5 million. The job wrote a million rows a second, five times what the sender can send, so everything lagged by 40 s
at its end. That is [the sender's limit](035-the-senders-limit.md), as for any job.

**Rewrites.** A new file with untouched columns is `VACUUM FULL` or a truncation. With a touched column it may be `ALTER TYPE …
USING`. Our first rule would have copied at every `VACUUM FULL` after an `ADD COLUMN … DEFAULT`, which clears the missing value and so
touches the column. `ALTER TYPE` always replaces the column's default, so an unchanged `pg_attrdef` row acquits it.

We looked for a trace that tells `SET UNLOGGED` and back from a truncation, and found none. PostgreSQL forbids it for a table that
a publication names. For any other, every new file costs a copy.

**Enums** are stored by the label's oid, and sent by the name that the label had when the row was written. A transaction may stay open
across two migrations, of which the second gives a freed name to another label. So a table remembers former names until its next copy.
