# Copying rows of 1 MB takes the decoder beyond the least `--memory`

**Open.** It is nearer than it was, and `--memory 80MB` holds.

- **How it showed:** The first copy of four tables with rows of 900 kB took it to 81 MiB under `--memory 64MB`, which is 61.
- **Cause:** What a reader keeps of an answer, and the size from which [rows take turns](bug-wide-rows-overrun-decoder-memory.md), were constants.
- **Mended so far:** Both follow the share of `--memory` (`source/copy/reader.rs`). That made it 68 MiB, and 55 in place of 61 for rows of 200 kB.
- **What is left:** The allocator keeps freed blocks for half a second. With `dirty_decay_ms:0` the peak was 54 MiB. But that would cost every node speed, and
  setting it for one process takes `unsafe`. Another fix would use the same buffers for each row, from the socket to the spool.
- **Test:** `a_decoder_fits_its_least_budget_as_it_copies_rows_of_1_mb` in `crates/freshet/tests/e2e/postgres_source/budgets.rs`, which is expected to fail.
- **Cost:** With the least budget a copy's queries are half as large, and rows of over 64 kB are copied by one reader at a time. With the default nothing changes,
  but that rows take turns from a little under 2 MiB.
