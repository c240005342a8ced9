# Many partitions of many columns take the decoder beyond `--memory`

**Open.** A million columns now fit the least budget. Thousands of tables do not, and nor do that many columns once their tables are written.

- **How it showed:** 2,000 empty partitions of 100 columns took it to 500 MB of its 256, and 3,000 to 985 MB.
- **Cause:** The catalog was held, cloned and encoded whole, several times.
- **Mended so far:** It is read [table by table](bug-large-catalog-stops-the-decoder.md). A table's columns are kept, stored and sent
  [compressed](../crates/postgres/src/translate/columns.rs), whether or not they are like another's, and only some thousands stay unpacked. The rows that tell
  replicas of them are packed as they are made. The catalog's bytes are compared in compressed blocks, and its file is written in pieces.
- **What is left:** Each table takes about 10 kB in all versions of the catalog together, and each column 8 bytes. With `--read pgoutput`, a table that has been
  written keeps its description and its reader for as long as the connection lasts, and with `--read wal` its reader until the catalog changes. None of that has a share of
  `--memory`. A fix would keep the tables on disk and patch them one by one, and would pack descriptions and drop readers, even an open job's.
- **Test:** In `crates/freshet/tests/e2e/postgres_source/budgets.rs`, `a_decoder_fits_its_least_budget_behind_a_quarter_of_a_million_columns` and
  `…_behind_columns_that_all_differ_and_after_a_restart` pass. `a_decoder_fits_its_least_budget_while_all_those_columns_are_written` is expected to fail.
- **Cost:** The catalog has another layout, in format 7. Columns are unpacked again after they have been put away.

| Peak in MiB under `--memory 64MB`, which is 61, with a new column and a restart | Before | Now | At four times that |
|---|---|---|---|
| 170 partitions of 1,500 columns | 77 | 49 | |
| 170 tables of 1,500 columns that all differ | | 48 | 56 |
| 1,000 partitions of 100 columns | | 54 | 85 |
