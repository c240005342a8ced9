# Many partitions of many columns take the decoder beyond `--memory`

**Fixed.**

- **How it showed:** 2,000 empty partitions of 100 columns took it to 500 MB of its 256, and 3,000 to 985 MB.
- **Cause:** The catalog is held and cloned whole, several times (`source/catalog.rs`, `translate/sequencer.rs`).
- **Fix:** The catalog is read [table by table](bug-large-catalog-stops-the-decoder.md), all clones of a schema share its
  columns, and the replicas' definitions are made one at a time, for the tables that have changed.
- **Test:** `a_decoder_fits_behind_many_partitions_of_many_columns` in
  `crates/freshet/tests/e2e/postgres_source/budgets.rs`. Without the fix the decoder passed its 128 MB.
- **Cost:** none known
