# `pg_dump` 18 could not dump a replica

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** the documented command failed on `pg_get_sequence_data`, even where there was no sequence.
- **Cause:** from 18, `pg_dump` lists sequences with that function. The tests had only the `pg_dump` of 15.
- **Fix:** the function gives NULLs, as PostgreSQL's does for a sequence that it cannot read. `pg_dump` 18.6 then fails only
  if it wants that value. An error would fail the releases that ask about every sequence, dumped or not.
- **Test:** `the_documented_dump_works_with_the_pg_dump_of_postgresql_18` in
  `tools/e2e/tests/e2e/postgres_source/dumps.rs`.
