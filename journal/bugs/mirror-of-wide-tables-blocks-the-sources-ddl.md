# Mirroring wide tables held up the source's migrations, for ever

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** An independent model-run test with large catalogs.
- **How it showed:** With 1,200 columns that had defaults, in 32 partitions, 8 of 11 `ALTER TABLE`s of another table met a `lock_timeout` of 5 s. Replicas never answered for a view.
- **Cause:** One statement printed the definitions of 32 relations, and kept all their locks. `pg_get_expr` takes time by the square of a relation's columns for each default. The decoder gave up after 30 s, and began the same again.
- **Fix:** An expression that names no column is printed without its relation. The source also ends a batch after 1 s, and it is then split. One relation gets 25 s, after which `status` lists its definitions as lacking. With 3 s, a table with 1,000 checks never got them (`wide-tables-definitions-never-arrive`).
- **Test:** `the_defaults_of_wide_tables_are_mirrored_and_hold_up_no_migration` in `tools/e2e/tests/e2e/postgres_source/growing_catalogs.rs`.
- **Cost:** A relation whose definitions take over 25 s to print has none in the replicas' catalog, and is tried again at each reading.
