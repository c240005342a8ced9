# A large sort by long text could fail where it ought to spill

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** `ORDER BY s, id` of 250,000 rows of 128 characters, in a database in English, failed with `53200` under `--query-memory` 32MB and 64MB.
  Under 256MB three of the first six such queries of 700,000 rows did. With `COLLATE "C"` it failed less often. No answer was wrong.
- **Cause:** DataFusion asks for a sort's merges as if they could not spill. The sort filled its share, and left no room to merge what it was to spill. The merge of one partition's runs took
  all that was free, and left none for the other's, or for the merge of the two. And with text of 2 kB, one batch of [the second attempt](some-sorts-do-not-spill.md) had more keys than the share.
- **Fix:** A sort and its merges have one share, and fill two thirds of it (`query/src/engine/sort_memory.rs`). The merge of partitions may always have its few batches.
  A second attempt whose sort is still refused is made once more, with batches of 16 rows.
- **Test:** `a_sort_of_longer_text_by_two_keys_spills` and `a_sort_of_pages_of_text_spills` in `tools/e2e/tests/e2e/postgres_source/locales/collations.rs`. Both failed without the fix.
- **Peak:** 121 MiB for 250,000 such rows, and 128 for a million, on a replica with 160 MB (153 MiB) of which 32 are for queries.
- **Not covered:** Sorts still compete. Of 24 large ones, twelve at a time under `--query-memory 64MB`, one got `53200`, where six did before.
- **Cost:** A sort spills at two thirds of the size at which it did. One by long keys may be begun three times.
