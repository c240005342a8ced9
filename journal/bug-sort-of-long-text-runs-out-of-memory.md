# A large sort by long text can fail where it ought to spill

**Open.**

- **How it showed:** `ORDER BY s, id` of 250,000 rows of 128 characters, in a database in English, failed with `53200` under `--query-memory` 32MB and 64MB.
  Under 256MB three of the first six such queries of 700,000 rows did. With `COLLATE "C"` it fails less often. No answer was wrong.
- **Cause:** Not traced. It is mostly the merge of the sorted runs that is refused memory, in [the second attempt](bug-some-sorts-do-not-spill.md) too.
  That attempt has two partitions, and the merge of one may take what the other needs.
- **What a fix needs:** Probably a merge that reads no more runs at once than its share holds. That has not been tried.
- **Test:** `a_sort_of_longer_text_by_two_keys_spills` in `crates/freshet/tests/e2e/postgres_source/locales/collations.rs`, marked as expected to fail.
- **Cost:** none, since nothing has changed.
