# Some 300,000 columns in the source's tables stop the decoder

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With 3,700 partitions of 100 columns it said "one row takes 79289113 bytes", and no commit arrived
  again.
- **Cause:** `source/catalog.rs` reads all tables' descriptions as one value of JSON, and a message of over 65 MB is
  taken for a row that is too large.
- **Fix:** Each table, type and digest is a row of the answer, and is parsed as it comes. The limit of 30 s is on each row.
- **Test:** `a_decoder_starts_behind_a_quarter_of_a_million_columns` in
  `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`. It has fewer and wider partitions, which are made sooner.
  Without the fix the decoder said "one row takes".
- **Cost:** none known
