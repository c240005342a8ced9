# Rows of many megabytes take a decoder of PostgreSQL over a small budget

**Open.** `--memory 176MB` holds with the widest rows, and so does the default.

- **Kind:** Memory and delay
- **Workaround:** Give the decoder a `--memory` of at least 176MB, as the default is.
- **How it showed:** Two jobs with rows of 16.7 MB took it to between 122 and 185 MiB under `--memory 64MB`, which is 61. Rows of 4 MB take it to 66.
- **Cause:** It takes 44 MiB when idle, which leaves room for one copy of such a row. But a message is held whole, and has a `bytea` in hexadecimal: two copies, or four with
  the old row. Beside it lie the row as a value, as it is encoded, and the job's previous row, whole or packed.
- **Mended so far:** After a message of over 2 MB nothing is read until it has been translated. A wide frame is durable before the next row is taken. A row is dropped before its
  run is framed, and huge blocks are freed at once. So what is held no longer depends on how fast the rows come.
- **What a fix needs:** Each step from the socket to the spool would have to go through the spill file in pieces, with a parser that streams for each type, and for TOAST's
  compression. That was not built. Nor does the decoder refuse the smaller budgets: they hold for ordinary rows, and it has not been shown that no design could pass a wide one.
- **Test:** In `tools/e2e/tests/e2e/postgres_source/budgets.rs`, `a_decoder_fits_in_176_mb_beside_rows_of_15_mb` passes, and
  `a_decoder_fits_its_least_budget_beside_rows_of_15_mb` is expected to fail.
- **Cost:** Later commits wait while a frame that is larger than its share of the budget, and than 2 MB, is written and synced.

| Rows of 16.7 MB; peak in MiB | 4, before | 4 | 16 |
|---|---|---|---|
| Inserted, `--read pgoutput` | 122 | 122 | 123 |
| Inserted, `--read wal` | 141 | 108 | 108 |
| Copied | 120 | | 110 |
| A quarter of them updated under `REPLICA IDENTITY FULL` | 185 | 138 | 153 |
