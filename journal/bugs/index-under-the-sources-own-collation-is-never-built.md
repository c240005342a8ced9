# No index was built under a `CREATE COLLATION`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** The index stayed "unsupported", for a collation "which the source has just changed". Lookups scanned the table.
- **Cause:** An index was bound with the source's overrides only if it might call one of its functions. They also list its collations.
- **Fix:** They are read for any index that names a collation other than `C`, or that computes anything in a table which has one.
- **Test:** `an_index_is_built_under_the_sources_own_collation` in `tools/e2e/tests/e2e/postgres_source/meaning/inverted.rs`.
