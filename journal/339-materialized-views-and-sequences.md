# Materialized views and sequences

- **Topic:** Behind PostgreSQL

## The problem

A replica said that both "do not exist". `pg_dump` needed a recipe that left every sequence at its start.

## Materialized views

Computing one from its query on the replica would give other rows than the source's, which are those of its last refresh. So it is
judged as a table with no key.

- **With the WAL** nothing else was needed. A plain refresh fills a new file, like a rewrite, and a concurrent one deletes and inserts
  rows, which are known by their places.
- **With `pgoutput`** no publication can have it. But every refresh, even a concurrent one, writes the view's row of `pg_class`. That
  row's `xmin` stands for its membership of the publication, so the rule that copies a table whose membership was broken copies the view.
  A `GRANT` costs a copy too.
- `LOCK TABLE` refuses a materialized view, so a copy prepares a query to get its lock.

A view can hold an excluded column under any name. The first design asked the server what each view reads, by `pg_depend` and the stored
tree. It leaked: the rows are those of the last refresh, and since then a view beneath may have been replaced or a partition detached, which
today's catalog does not show. So once anything is excluded, every one is set aside until the operator names it. For the same reason, where
any table has row security, a login that is none of the source's roles reads none of them.

## Sequences

| Option | Verdict |
|---|---|
| From the WAL | Exact, but `pgoutput` sends none, so both would have been needed |
| The greatest value in the owning column | Not the source's answer, and many sequences own nothing |
| In the mirror | The mirror is read only when the catalog changes |
| **Read now and then, with the place in the WAL at which the reading began** | A reader waits for a reading from after its snapshot, and takes it from the newest view |

`pg_sequence_last_value` gives NULL after `setval(…, false)`, which is how Rails and Django reset sequences. Only a query by name tells that
value before 18, and a name can be given to a table whose index runs code. So it is guarded as a copy is, and a superuser does not ask
in a schema that another role owns.
