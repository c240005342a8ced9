# With `pgoutput`, changes by `pg_surgery` arrive late, or in a table with no key never, if it is installed and dropped between two readings

**Open.**

- **Kind:** Lost data
- **Workaround:** Run `freshet source recopy` on the table afterwards.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** A row that `heap_force_kill` has removed stays on replicas.
- **Cause:** That extension logs only the image of the page, in no transaction, and logical decoding passes over images. PostgreSQL's own subscribers miss it too.
- **What a fix needs:** None is possible through `pgoutput`. The change writes no catalog, moves none of the table's counts of changed rows, and frees its lock as it returns, so nothing short of reading the table or the WAL shows it. [The default front end](row-removed-by-pg-surgery-stays.md) reads the WAL. Otherwise run `freshet source recopy` after surgery. `heap_force_common` in `contrib/pg_surgery` bears that out: its only record is an `XLOG_FPI`, which `xlog_decode` drops before any output plugin is called.
- **Mended so far:** Every table is set aside while the extension is installed, and copied once it is dropped. One that comes and goes unseen moves the source's count of inserts into `pg_extension`, and every table with a key is then [counted in the background](../723-counts-in-the-background.md). What is left: the time until that count, a table with no key, changes that leave the number of rows as it was, a standby as the source, and statistics that a crash has reset before a decoder looked.
- **Test:** `untold_changes::and_in_a_table_with_no_key_too` is expected to fail. The two tests before it have the mended parts.
- **Cost:** With `pgoutput`, a repair costs a copy of every table.
