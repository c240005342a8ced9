# A GIN index takes thirty times a document's size, outside the budget

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Name the index in `--skip-indexes`.
- **Found by:** An independent model-run test of the store and its indexes.
- **How it showed:** One `jsonb` of 9 MB took a replica from 68 to 300 MiB.
- **Cause:** `Tokenizer::value` makes an entry for each scalar, and `Inputs::write` lists them again before it drops repeats.
- **What a fix needs:** Repeats must be dropped as they are met, and a row with too many entries left unindexed. No fix has been tried yet.
- **Test:** `a_replica_fits_as_it_makes_a_gin_index_of_a_long_document` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`, which is expected to
  fail.
- **Cost:** None, since nothing has changed.
