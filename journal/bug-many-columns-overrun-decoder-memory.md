# Many partitions of many columns take the decoder beyond `--memory`

**Open.**

- **How it showed:** 2,000 empty partitions of 100 columns took it to 500 MB of its 256, and 3,000 to 985 MB.
- **Cause:** The catalog was held and cloned whole, several times (`source/catalog.rs`, `translate/sequencer.rs`).
- **Mended so far:** It is read [table by table](bug-large-catalog-stops-the-decoder.md), all clones of a schema share its
  columns, and the replicas' definitions are made one at a time. 2,000 partitions now take 181 MB, but 3,700 take 333 MB.
- **What a fix needs:** Each change still encodes the whole catalog, for its patch and for its file. Encode and store it
  table by table, and let partitions share their columns. The same cost lets only some eight of those partitions be copied in a second.
- **Test:** `a_decoder_fits_behind_many_partitions_of_many_columns` in
  `crates/freshet/tests/e2e/postgres_source/budgets.rs` now passes. `a_decoder_fits_behind_a_quarter_of_a_million_columns`,
  beside it, is expected to fail.
