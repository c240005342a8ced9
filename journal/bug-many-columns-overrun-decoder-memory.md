# Many partitions of many columns take the decoder beyond `--memory`

**Open.** The case that showed it now fits, but a catalog still has no share of `--memory`.

- **How it showed:** 2,000 empty partitions of 100 columns took it to 500 MB of its 256, and 3,000 to 985 MB.
- **Cause:** The catalog was held, cloned and encoded whole, several times.
- **Mended so far:** It is read [table by table](bug-large-catalog-stops-the-decoder.md). Columns that are alike share all but 24 bytes (`translate/attribute.rs`). Its
  bytes are compared in compressed blocks, and its file is written in pieces. A copy no longer keeps a codec for every table.
- **What is left:** The catalog itself is resident, so memory still grows with it, as the table shows. Columns that are all different share nothing. A start, and a
  standby at each change, decode it from one buffer. A fix would keep schemas on disk, and store and patch them table by table.
- **Test:** `a_decoder_fits_behind_many_partitions_of_many_columns` and `a_decoder_fits_behind_a_quarter_of_a_million_columns` in
  `crates/freshet/tests/e2e/postgres_source/budgets.rs` pass. `a_decoder_fits_its_least_budget_behind_a_quarter_of_a_million_columns` is expected to fail.
- **Cost:** A patch of the catalog has another layout in format 6. The samples were not recorded again, as only a standby applies patches. Each change of the catalog compresses all of it.

| Partitions of 100 columns, which gain one; peak in MiB under `--memory 256MB` | 1,000 | 4,000 |
|---|---|---|
| `--read pgoutput` | 71 | 123 |
