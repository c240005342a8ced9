# A column of an unfollowed table's row type kept a dropped field

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `history.was` has the type of `users`, which is not followed. After `ALTER TABLE users DROP card` the replica still showed that
  field, until other DDL came.
- **Cause:** `source/fingerprint.sql` watched only followed tables, composite types and views.
- **Fix:** It also watches the columns of every relation whose row type is within a followed column's type, at any depth. `row-types.sql` finds
  them, at the snapshot of each reading of the catalog.
- **Test:** `a_column_of_an_unfollowed_tables_row_type_loses_a_dropped_field` and `a_row_type_deep_within_a_column_follows_each_change_of_its_table`
  in `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`. Without the fix, the replica gave `(7,4111,ann)` for `(7,ann)`.
- **Cost:** One more query for each reading of the catalog.
- **Attack:** `row-types.sql` took 30 ms with 4,000 tables.
