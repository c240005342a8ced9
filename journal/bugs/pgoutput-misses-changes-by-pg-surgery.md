# With `pgoutput`, changes by `pg_surgery` never arrive if it is installed and dropped between two readings

**Open.**

- **Kind:** Lost data
- **Workaround:** Run `freshet source recopy` on the table afterwards.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** A row that `heap_force_kill` has removed stays on replicas.
- **Cause:** That extension logs only the image of the page, in no transaction, and logical decoding passes over images. PostgreSQL's own subscribers miss it too.
- **What a fix needs:** None is possible through `pgoutput`. The change writes no catalog, moves none of the table's counts of changed rows, and frees its lock as it returns, so nothing short of reading the table or the WAL shows it. [The default front end](row-removed-by-pg-surgery-stays.md) reads the WAL. Otherwise run `freshet source recopy` after surgery. `heap_force_common` in `contrib/pg_surgery` bears that out: its only record is an `XLOG_FPI`, which `xlog_decode` drops before any output plugin is called.
- **Mended so far:** Every table is set aside while the extension is installed, and copied once it is dropped. What is left is one that is installed, used and dropped between two readings, or while no decoder runs.
- **Test:** `untold_changes::so_it_is_if_pg_surgery_has_come_and_gone_unseen` is expected to fail. `with_pgoutput_a_row_that_pg_surgery_removes_is_gone` has the mended part.
- **Cost:** With `pgoutput`, a repair costs a copy of every table.
