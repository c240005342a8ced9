# Rows are known by their file

- **Topic:** Behind PostgreSQL

## The problem

The physical WAL names files. `TRUNCATE`, `CREATE TABLE` and an `ALTER` that rewrites each make a new one, which no committed
catalog names. So its rows were skipped once they left the transaction's buffer of 256 kB, and the table was copied after the
commit. A load of 2M rows left its table unreadable for 1.8 s, against 0.07 s without the truncation. `VACUUM FULL` cost a
copy too, and so did filling a new column.

## The design

Each file that a transaction creates gets a table id at once, and its rows stream under that id. At the commit a table's
definition takes the id, in the same record as the rows. Replicas needed no change for that: `pgoutput`'s truncation already
worked so, and the vacuum already drops rows whose id nothing names.

A transaction keeps a list of steps: files created, files given whole pages, truncations, and *writings*, each of which is a
file, a schema and a target. A rollback pops steps. The commit traces each changed table's file back, and checks every
writing on the way against the table's last schema. Any misfit costs a copy, so a wrong guess is never a wrong row.

## Choices

- **When to ask whose a file is.** The first sketch asked as the buffer was translated. That is wrong after
  `SAVEPOINT; DROP COLUMN; …; ROLLBACK TO`: rows from before the savepoint would leave without the column. It also misses a
  replica identity that comes and goes within one buffer. So the question is asked as each row arrives, once for each version
  of the transaction's catalog, and the buffer's entry names the answer.
- **The kind of a rewrite** was to be asked of the catalog too. It need not be: an `ALTER` logs rows, and `VACUUM FULL`,
  `CLUSTER` and `SET TABLESPACE` log pages. With neither, the table is empty. Rows that are logged without their values, as
  by `REPACK (CONCURRENTLY)`, cost a copy.
- **The guess for truncations stays,** although the open catalog now gives exact answers. A decoder that restarts beside an
  open load must poll until that load ends, and so must one without `full_page_writes`. Matching the files to the truncation's
  list of tables by order fails, since indexes and TOAST tables make files in between. The invalidations that end each
  command name the relation instead.
- **A key that a loader drops** is expected back, so inserts go on under the committed key. A new table that gets its first
  key after a large load is still copied. Guessing from a table with the same columns would spare that, but would cost a copy
  of every `CREATE TABLE backup AS TABLE orders`. Spilling the rows until the commit would hold up every other table.
- **Indexes.** A replica builds indexes for open transactions' definitions, but the real definition comes only with the
  commit. So after 4,096 rows a job announces one under a key that no name has, and deletes it as it commits. It has the
  table's committed indexes. A table that is new gets its indexes after the commit.
- **Exclusions go by name,** and migrations often name a thing last. So if anything is excluded, rows of an uncommitted table
  or column are not sent early. The first version forgot row security: a reload that turned it off and on again reached the
  spools. Now a source that has it anywhere counts as excluding, and a table that is set aside sends nothing early.
- **A wrong assumption** was that a file's creation names its transaction. It has no id if it is a savepoint's first write,
  which cost a copy. So a truncation's record now asks the open catalog for the table's file.
