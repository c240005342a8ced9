# The documented `pg_dump` command left out the rows of tables named `*_seq`

**Fixed.**

- **Kind:** Lost data
- **How it showed:** pg_dump exited 0, and its dump lacked the rows of `protein_seq`.
- **Cause:** `--exclude-table-data='*.*_seq'` was meant for sequences, and matches by name. The error for a sequence
  advised it too.
- **Fix:** The command in docs/tools.md asks `pg_class` for the sequences, and names each. The hint leads there.
- **Test:** `the_documented_dump_leaves_out_sequences_whatever_they_and_the_tables_are_called` in
  `tools/e2e/tests/e2e/postgres_source/dumps.rs`, which runs the command as the page gives it. The old one failed
  there, on a sequence of another name.
- **Cost:** The command needs bash and psql.
- **Attack:** That test did not show the lost rows. `the_documented_dump_has_the_rows_of_a_table_that_is_named_like_a_sequence`
  does: with the old command pg_dump exits 0, and the row is missing.
