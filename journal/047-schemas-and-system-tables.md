# Schemas, and tables for psql

- **Topic:** SQL

**Problem.** A replica of PostgreSQL holds tables of any schema and any name, and the first thing that anyone types at
it is `\d`. Our catalog was keyed by a bare name, and had nothing that SQL could read.

## Where the schema goes

The catalog's key, the table lock and the cache of definitions all take one string. A second field would have changed
each of them, and the disk format. So the string is now the name as SQL would spell it: `orders`, `billing.invoices`,
`"Old Data"."a.b"`. A plain name in `public` is spelled as before, and is looked up with no allocation.

`CREATE SCHEMA` writes the entry of a table with an empty name, which SQL cannot give to a real one. That made it
transactional, replicated and verified with no new machinery. A schema that only holds copied tables needs no entry.

The default `search_path` leaves out `"$user"`. The store caches only tables that exist, so each read by key would first
have missed in RocksDB, and each write would have taken a second lock. We reasoned this, and did not measure it.

**Cost.** Under `perf`, with 16 pgbench clients updating by key on a very busy machine, resolving the name and starting the
statement took about 0.5% of the primary's samples when prepared, and 0.8% when not. Some of that was there before.

## How psql is answered

| Option | Verdict |
|---|---|
| Recognise psql's queries by their text | Helps no other client, and the text changes: against the same server, psql 18 sends two more queries for `\d table` than psql 15, and words two others differently. |
| Real `oid`, `name` and array types | Every part of the evaluator and both wire formats would have to learn them, for the sake of a few columns. |
| Computed tables in the types that we have | **Chosen.** |

A system table is a function from the statement's view to rows, which the report binder then treats as any other
table. Two things in psql's queries did not fit:

- `regclass` must compare as a number and print as a name. Holding it as the name was the first plan, and fails on psql
  18's `confrelid IN (… VALUES ('16386'::regclass))`. It is the number, and turns into the name where the cast is selected.
- The queries on policies and publications build arrays, subscript them, and run `generate_series` on an outer column.
  But those tables are always empty here. In a query that starts from one, a subquery that we cannot bind is let through,
  since it will never be computed. `\d+ table` builds an array over `pg_class`, which is not empty, so it is refused.

**Checked.** psql prints the same bytes for PostgreSQL 15, a primary and a replica, for the commands in
`tests/e2e/psql.rs`. The suite uses the system's psql, and replays the queries in which psql 18 differs. We also ran it
once with psql 18.6 itself. No reporting tool has been tried; drivers that load `pg_type` with its ranges and enums will
meet `0A000`.
