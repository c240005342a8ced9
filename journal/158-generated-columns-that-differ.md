# Generated columns that differ, or cannot be published

- **Topic:** Behind PostgreSQL

## A stored column that has been retyped

**Problem.** Before 18 the source does not send a stored generated column, so replicas compute it. [150](150-a-hostile-administrator.md) found
that `ALTER COLUMN TYPE` only casts the old values: the source says 3.00, and a replica 3.33. That may have happened years before the first copy.

| Option | Why not |
|---|---|
| Refuse a column that the catalog shows to have been retyped | It keeps no trace. `ADD COLUMN` and `ALTER COLUMN TYPE` leave the same rows |
| Copy the stored values, and compute only for streamed rows | An update of another column keeps the old value, and the stream does not say which columns were set |
| Refuse all such columns before 18 | Nearly all of them are right |
| Have each copy compare the column with its expression, on the source | Chosen |

Once they agree they go on agreeing until the expression is replaced, which gives it a new oid, and that now costs a copy. If they differ
the table is set aside, like one with a row that replicas cannot hold, and so it returns by itself. Refusing only the column would need a
state of its own, and something to end it. What the comparison costs the source was not measured.

The expression runs with the decoder's rights, so one that would run a user's function or a domain's check is not compared, and is refused.
Nor is a column of an opaque type, which spares the source a `to_tsvector` for each row.

**A wrong guess.** The documents said that any `UPDATE` mends the rows. On 18 and 19, `SET other = 1` and even `SET generated = DEFAULT` keep the
old value. Only setting a column that the expression reads computes it afresh.

## A virtual column beside `REPLICA IDENTITY FULL`

**Problem.** From 18, PostgreSQL refuses updates and deletes on such a table if it is published, and the decoder withdraws it only after
the migration has committed. These were tried on 18 and 19, with the same results.

| Publication | `UPDATE` and `DELETE` |
|---|---|
| `FOR TABLE`, `FOR TABLES IN SCHEMA`, `FOR ALL TABLES` | Fail |
| `publish_generated_columns = stored`, or a row filter | Fail |
| A list of columns without the virtual one | Fail |
| A list with it | The publication is refused |
| The parent, with `publish_via_partition_root`, with or without a list | Fail |
| `publish = 'insert, truncate'` | Succeed, and are not sent |

So no publication avoids it, and it is a stated limit, like that of a table which loses its key. Only code that runs inside the migration's
transaction can withdraw the table in time. An event trigger needs a superuser, and is code of ours in every `ALTER TABLE`, so the decoder
installs none ([125](125-a-state-for-each-table.md)). `etc/withdraw-at-once.sql` is there for those who want it, and is tested.

One case was ours: a table that got its virtual column between our reading and our `ALTER PUBLICATION` was still published. That statement
now checks, with the table locked. This was found by reading, and had no test until [214](214-suspicions.md).
