# Many partitions of many columns take the decoder beyond `--memory`

**Open.** Hundreds of thousands of columns now fit the least budget, written or not. Thousands of tables do not.

- **Kind:** Memory and delay
- **Workaround:** Give the decoder more `--memory`.
- **How it showed:** 2,000 empty partitions of 100 columns took it to 500 MB of its 256, and 3,000 to 985 MB.
- **Cause:** The catalog was held, cloned and encoded whole, several times.
- **Mended so far:** It is read [table by table](large-catalog-stops-the-decoder.md). A table's columns are kept, stored and sent
  [compressed](../../crates/translate/src/columns.rs), whether or not they are like another's, and only some thousands stay unpacked. The rows that tell
  replicas of them are packed as they are made. The catalog's bytes are compared in compressed blocks, and its file is written in pieces.
  The description and the layout of a table that is written are kept [compressed](../../crates/translate/src/relation.rs) too. What reads its rows has a share of `--memory`, with
  either front end, and is made anew when that is full.
- **What is left:** Each table takes about 10 kB in all versions of the catalog together, and each column 8 bytes, or about 50 with `--read wal`. None of that has a share of
  `--memory`. A fix would keep the tables on disk and patch them one by one. That has not been tried.
- **Test:** In `tools/e2e/tests/e2e/postgres_source/budgets.rs`, `a_decoder_fits_its_least_budget_behind_a_quarter_of_a_million_columns`, `…_behind_columns_that_all_differ_and_after_a_restart`,
  `…_while_all_those_columns_are_written` and `so_does_one_that_reads_their_rows_from_the_wal` pass. `a_decoder_fits_its_least_budget_behind_thousands_of_tables` is expected to fail.
- **Cost:** The catalog has another layout, in format 7. Columns are unpacked again after they have been put away. Each description that the sender gives is compressed, and each row costs two more
  lookups. Rows are read more slowly if the tables that are written in turn have more columns than fit the share: 6,500 with the least budget and 200,000 with the default, or half that with `--read wal`.

| Peak in MiB under `--memory 64MB`, which is 61, with a new column and a restart | Before | Now | At four times that |
|---|---|---|---|
| 170 partitions of 1,500 columns | 77 | 49 | |
| 170 tables of 1,500 columns that all differ | | 48 | 56 |
| 1,000 partitions of 100 columns | | 54 | 85 |

| Tables of 1,500 columns that all differ: the peak before and after each is written | 120, before | 120, now | 480, before | 480, now |
|---|---|---|---|---|
| `--read pgoutput` | 45, 115 | 54, 58 | 59, 326 | 57, 60 |
| `--read wal` | 54, 94 | 52, 53 | 76, 244 | 79, 79 |

In that table "now" is a less optimised build, in one run each.
