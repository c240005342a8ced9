# Tables are judged in Rust, over the catalog's rows

- **Topic:** Behind PostgreSQL

## The problem

The rules that choose a table, exclude a column or set a table aside were 560 lines of SQL, over the catalog as it is now.
That had two costs. Every change ran them over all tables: beside 5,000 migrating tables the median lag was 800 ms, against a
standby's 3. And a feeder that follows the catalog in the WAL could not use them at all, since it needs the catalog as it was
at a commit, or as an open transaction sees it.

## The rows

Each of 24 catalogs has one declaration, whose fields have their columns' names. The SQL that reads it and the decoding of its
tuples both come from that, so no code tests the server's version: a column that is absent reads as NULL.

| Layout | For 50,000 tables | |
|---|---|---|
| A map from each object to its packed rows | 45 to 55 MB, estimated | About ten allocations for a table. Not built |
| **One sorted map, in pages of 2 to 4 kB under LZ4** | Not measured by itself | A look-up decompresses one page |

Under LZ4 alone, a decoder behind 255,000 columns took 65 MB of its 64. So a page that lies within one table gets zstd.
In a trial of the map alone, that took a column from 17 bytes to 9, and a look-up there from 1 µs to 11.

The same map holds an index of what each row mentions: its type, its parent, its file, its name. So "which tables does this
change bear on" is a walk from the changed rows, and a new partition affects its parent but no sibling. An open transaction's
overlay is such a map too, since one transaction may make all 50,000 tables.

Nothing temporary is kept, and no statistic. So a permanent table with a column of a temporary type is now set aside: nothing
is known of what that column can hold, and it might be an excluded table's rows.

## What only the server can print

- **Expressions** of generated columns, indexes and partition keys are fetched once for each oid, with their columns as numbers.
  A rename of a column then needs no query. Which of them are safe to take is still decided in SQL, beside the printing.
- **Bounds** are read from the stored tree, which has each constant's bytes. That brought in the bounds of domains, and lists
  of enums. Ranges of enums stay out: a replica holds a label as its oid, which has no order.
- **Stored defaults** cannot be had as bytes by SQL, so they are text if they came that way. Renaming a label writes no row of
  the column's, and would have left that text wrong. So a commit renames it too. Within an array or a composite it is marked
  as outdated instead, and the poller reads it again.

Rights are computed as in `acl.c`, from the grantees of `SELECT` and `USAGE`. One trap was found only by reading the old SQL
closely: the server had been cutting the flags' names to 63 bytes, merely by comparing them with a `name`. A plain comparison in
Rust would have let a long excluded name through. The server now cuts them, since that depends on its encoding.

## The comparison

Before the SQL was deleted, the poller ran both under the same snapshot, and compared all tables, and not only those that it had
judged again. So that also tested what it left alone. Every relation was put in a [bucket](294-a-cheap-poller.md) at once.

In 237 end-to-end tests, nearly all on PostgreSQL 15, there were 4,011 comparisons. No schema differed. Access paths differed four times, by
a bound that only the new code knows. Overrides differed 183 times, always only in views' digests, which are printed with the names of
the moment. All but one of those were in the two tests that rename things in a loop.
