# A mirror of the source's catalog

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [295](295-the-mirror-in-shards.md), which reads the mirror in shards.

**The problem.** Most tools could not list their tables. We computed some twenty system tables from the replicas' own definitions, which know no foreign key, index,
default, domain or comment. pg_dump alone sends 90 statements for a schema of eight tables, and wants the source's answer to each.

| Option | Why, or why not |
|---|---|
| Write more tables by hand | The facts are not on the replica, and the columns differ in each of six versions |
| `datafusion-pg-catalog` | It describes DataFusion's tables: no keys, and `\d+` fails. It needs its own parser and all of DataFusion's features. Judged from an earlier trial, and not built in |
| Copy `information_schema` as the decoder sees it | It shows the decoder's privileges, and one locked table fails the whole query |
| Publish the catalogs | PostgreSQL cannot |
| **Carry the catalog's rows, and what its functions say of them** | Chosen |

The rows travel as text, in pages named by their digests. A row's own digest says where a page ends, so one changed row costs one page. Only PostgreSQL can print
an index or a view, so the decoder asks it for every definition in both styles, with every schema spelled out. The replica takes out the schemas that its session's path makes needless.
System views are carried as queries, and run like any other.

**Order.** Reading the catalog before each commit, as the poller does, would make a large catalog everyone's lag. So the mirror is read beside the stream, the stream marks
each change of tables or views, and a query of the catalog waits until a mirror covers the mark that it first saw. Waiting for the *latest* mark would starve it on a source that keeps migrating.

**Harm.** Printing a definition locks its relation, and `pg_get_viewdef` keeps that lock. So definitions are asked for 32 relations at a time, under a savepoint, with a
`lock_timeout` of 2 ms. A batch that fails is split, until only the locked relation is left out. After a reading the decoder rests twice as long as it took, and fifteen times if no table has changed.

**Types.** An `oid` was a `bigint`, and a `regclass` was recognized by the shape of its expression, with a refusal wherever that was lost. Now both are types, and a name is looked up
as the answer leaves. That deleted the tracking, and the special cases that let psql's queries of empty tables through.

**Figures**, on a machine that was busy with other work, so they only show the order of things:

| | 8 tables | 3,008 tables, 1,002 views |
|---|--:|--:|
| From `CREATE VIEW` until the row committed with it shows | 0.09 s | 0.4 to 0.7 s |
| Until the view can be read | 0.5 to 0.7 s | 4.3 to 5.0 s |
| `\d table` on the replica | | 1.8 s, and 0.07 s on the source |
| One table's columns from `information_schema` | | 0.3 s, and 0.004 s on the source |

**What is weak.** Each reading is of the whole catalog, so with some tens of thousands of tables a query that follows a migration will outwait its ten seconds. Each statement decodes the
system tables that it uses afresh, outside the reports' budget.

**Wrong guesses.** A page's key was its bare digest, beside one-byte keys for the index, though the store needs keys of which none begins another. DuckDB could not read a binary `COPY`,
because it counts on PostgreSQL's habit of sending the header in one message with the first row.
