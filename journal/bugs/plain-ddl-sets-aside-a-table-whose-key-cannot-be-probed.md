# With `pgoutput`, DDL that is undone at once sets a sound table aside if the planner prefers another index to its key

**Open.**

- **Kind:** Clients and tools
- **Workaround:** `REINDEX` the table.
- **Found by:** an independent model-run test of the fixes of indexes that were switched off.
- **How it showed:** A table had the key `(tenant, id)` and an index on `id`. After `CLUSTER ON` and `SET WITHOUT CLUSTER`
  between two readings, it was refused with `55000` until `REINDEX`. So it is with `track_counts = off`, or if the key has
  `indcheckxmin`, or an operator class, a collation or a type of its own other than an enum or a domain over a built-in type.
  A doubt outlasts a copy that has passed, so an index that is made later can fail the next copy.
- **Cause:** A copy must find each row through the doubted index, and SQL cannot name the index to use. This is in part a
  regression from the fix of `reload-with-its-index-switched-off-loses-rows`. Before it, such DDL cost only a copy if its
  transaction also altered the table, or the identity was `USING INDEX`, and `VACUUM FULL` ended a refusal. Those excuses lost rows.
- **Mended so far:** Keys of enums, and of domains over built-in types, are looked up. `freshet verify` makes no lookups, and so
  no longer skips such a table. The reason given for a `USING INDEX` identity names its index.
- **What failed:** To compare the key's last column by `BETWEEN`, so that an index on it alone would not look unique. The planner
  still took that index.
- **What a fix needs:** A lookup that only the key's index can serve. `ORDER BY` under `enable_sort = off` might do, except
  beside an index that begins with the same columns. It has not been tried.
- **Test:** `wal::unenforced_keys::a_sound_key_with_a_twin_outlasts_ddl_that_looks_like_a_switch` is an expected failure.
  `keys_of_enums_and_domains_outlast_ddl_that_looks_like_a_switch` and
  `verify_compares_a_table_whose_doubted_key_has_got_a_twin` pass.
- **Cost:** The table is refused until the `REINDEX` that the error names. No answer is wrong.
