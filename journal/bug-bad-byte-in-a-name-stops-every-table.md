# In a SQL_ASCII database, a name that is not UTF-8 stops every table

**Open.**

- **How it showed:** The documents said so. A column was given a name with a Latin-1 accent, and no later commit to any table showed until it was renamed.
- **Cause:** The decoder's connections ask for UTF-8, and the server fails any reading of the catalog that has such a name in its answer.
- **What a fix needs:** The check that [defaults have](bug-bad-byte-in-catalog-stops-every-table.md), for the names of schemas, tables, columns and labels, and
  a way to withdraw a table without spelling its name. No fix has been tried.
- **Test:** `a_name_that_is_not_utf8_stops_no_other_table` in `crates/freshet/tests/e2e/postgres_source/odd_catalogs.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
