# Copying rows of 15 MB takes the decoder beyond `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** The first copy of four tables with such rows took it to 400 MB of its 256.
- **Cause:** Each reader held such a row several times, and kept its buffers afterwards. It also took in whole the rows that it was going to drop.
- **Fix:** Rows of over 2 MB take turns, among all copies (`source/copy/reader.rs`). A reader without the turn drops one as it arrives, and asks again once it has that.
  Buffers are given back.
- **Test:** `a_decoder_fits_as_it_copies_rows_of_15_mb` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`.
- **Cost:** Such rows are copied one at a time, and one that follows narrow rows is sent twice if the turn is taken. One of 15 MB still does not fit
  [the least budget](wide-rows-exceed-postgres-decoder-memory.md).

| Tables with four rows of 15 MB; peak in MiB under `--memory 256MB` | 1 | 4 | 16 |
|---|---|---|---|
| `--read pgoutput` | 122 | 151 | 178 |
