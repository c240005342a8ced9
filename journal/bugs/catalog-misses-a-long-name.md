# The catalog did not find a table by a name of over 63 bytes

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** Two independent model-run tests, the second as `catalog-misses-a-table-by-its-long-name`.
- **How it showed:** `pg_class`, `information_schema` and `to_regclass` found nothing, where the source cuts the name and finds the table.
- **Cause:** `name` is held as text, so a literal beside one is not cut.
- **Fix:** An expression knows that it is a `name` (`Declared::Name`). A literal or a parameter that is compared with one is cut, and so is
  each part of a `regclass`.
- **Test:** `the_catalog_finds_a_table_by_a_name_that_was_cut` and `a_parameter_beside_a_name_is_cut`.
- **Cost:** Such a parameter is described as `name`, as by PostgreSQL, and no longer as `text`.
