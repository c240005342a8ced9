# The catalog does not find a table by a name of over 63 bytes

**Open.**

- **Kind:** Wrong answers
- **Found by:** Two independent model-run tests, the second as `catalog-misses-a-table-by-its-long-name`.
- **How it showed:** `pg_class`, `information_schema` and `to_regclass` found nothing, where the source cuts the name and finds the table.
- **Cause:** `name` is held as text, so a literal beside one is not cut.
- **What a fix needs:** A type `name`. No fix has been tried yet.
- **Test:** `the_catalog_finds_a_table_by_a_name_that_was_cut` in `crates/freshet/tests/e2e/postgres_source/forms/constants.rs`, which is expected to
  fail.
- **Cost:** None, since nothing has changed.
