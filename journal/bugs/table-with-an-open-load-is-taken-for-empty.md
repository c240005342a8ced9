# A table that an open load had written was taken for empty

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, from a reading of the code.
- **How it showed:** `ALTER TYPE … ADD ATTRIBUTE` beside a table's first load ended in "please report this bug". The ledger had the table copied, so no answer was wrong.
- **Cause:** An empty table takes a new id at a migration, and only a commit ended its emptiness. But that statement does not wait for the table's writers.
- **Fix:** A file is empty only until a row of it has been sent.
- **Test:** `wal::open_writers::a_table_is_not_taken_for_empty_once_an_open_load_has_sent_rows_to_it`.
- **Cost:** A table whose only load was large and rolled back may be copied, empty, at its next migration.
