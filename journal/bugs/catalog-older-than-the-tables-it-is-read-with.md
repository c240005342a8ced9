# During a migration, `pg_class` was older than the tables in the same statement

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Each commit made a table and logged it, ten times a second. One statement that joined the log with `pg_class` found logged tables
  that did not exist.
- **Cause:** A statement waits for a mirror that covers the mark that it first saw (`sql/src/system/reading.rs`), but then runs on a new snapshot with
  later marks. That was chosen so that it does not starve.
- **Fix:** A statement may read a mirror that is older than its snapshot's last mark, or a table or view, but not both. Whichever comes second makes it wait.
  One that reads only the catalog still gets its turn.
- **Test:** `the_catalog_has_every_table_that_the_same_statement_finds_in_the_log_of_migrations` in
  `tools/e2e/tests/e2e/postgres_source/passing_states.rs`. `pg_class` lacked the tables of four logged steps.
- **Cost:** A statement that joins the catalog with a table fails with `55006` if the schema changes faster than it is mirrored for ten seconds.
