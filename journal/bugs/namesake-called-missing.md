# A table that existed got `42P01`, just after its namesake was dropped

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In [a check of the promises](../212-promises-checked-again.md), with `--read wal`. `early.rates` came and went before `public.rates` on the search
  path. Beside other migrations, 97 of 3,295 reads of `rates` were told that it meant a table which the replica does not have.
- **Cause:** Between two readings of the catalog, replicas have the names of both. A name that was only still listed was taken for a relation that is not replicated.
- **Fix:** Between two readings such a statement waits and starts again, as one with an unknown name does (`sql/src/lookup.rs`).
- **Test:** `a_table_is_not_called_missing_just_after_its_namesake_was_dropped` in `tools/e2e/tests/e2e/postgres_source/short_lived.rs`.
- **Cost:** During a migration, a name that really is hidden gets its error later, or `55006` after ten seconds.
