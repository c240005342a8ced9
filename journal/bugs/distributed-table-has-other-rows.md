# A table that Citus had distributed had other rows

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an outside case on real processes.
- **How it showed:** A table of 1,000 rows showed 664.
- **Cause:** Its rows are in shards, and a copy pages by `ctid`, which repeats among those.
- **Fix:** [The judge follows the extensions' registries](../470-tables-whose-rows-lie-elsewhere.md), and sets the table aside.
- **Test:** `extensions::only_the_tables_that_citus_has_distributed_are_set_aside`.
- **Cost:** Such a table is not replicated.
