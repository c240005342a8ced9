# A new table whose first column was widened unseen is taken for an excluded table's partition

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Give `--lift exclude=NAME` once.
- **Found by:** an independent model-run test.
- **How it showed:** The table had an excluded table's columns, and stayed off the replicas.
- **Cause:** The decoder takes rewritten rows of `pg_attribute` for the trace of a detachment. Since November 2026, `ALTER COLUMN … TYPE` writes those of all later columns too.
- **A fix to try:** Test each guess from `xmin` against PostgreSQL alone, or delete it.
- **Test:** `a_new_table_whose_first_column_was_widened_is_not_taken_for_an_excluded_partition` in `postgres_source/starved_tables.rs`, which is expected to fail.
