# A unique index of another equality skipped the sort

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of the store and its indexes.
- **How it showed:** With a unique `text_pattern_ops` index on `citext`, `max` gave the first row found.
- **Cause:** The index was kept by the type's equality, and trusted to be unique by it.
- **Fix:** Uniqueness counts only under a class that is known to have the type's own equality.
- **Test:** `an_index_that_is_unique_by_another_equality_may_give_several_rows` in `tools/e2e/tests/e2e/postgres_source/forms/constants.rs`.
- **Cost:** None that was measured.
