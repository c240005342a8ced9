# A GIN index took thirty times a document's size, outside the budget

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** An independent model-run test of the store and its indexes.
- **How it showed:** One `jsonb` of 9 MB took a replica from 68 to 300 MiB.
- **Cause:** The document was parsed into a tree, each scalar became an entry, and `Inputs::write` listed those again before it dropped repeats.
- **Fix:** Documents and arrays are walked where they lie, and repeats are dropped as they are met. A value with over 100,000 distinct tokens gets none.
- **Test:** `a_replica_fits_as_it_makes_a_gin_index_of_a_long_document` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`.
- **Cost:** A row with no tokens is a candidate for every probe of its index. If it is also wide, those queries become reports.
