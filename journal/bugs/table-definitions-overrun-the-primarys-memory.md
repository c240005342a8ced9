# Built-in primary: the definitions of thousands of tables exceeded `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the built-in primary.
- **How it showed:** 529 MiB of 244, with 30,000 tables of 40 columns.
- **Cause:** `Catalog` held every definition outside the budget.
- **Fix:** Definitions have a twelfth of the voter's memory, those of open transactions included. Beyond it a new or wider table is `53200`; dropping and emptying still work, and a database that has more still opens. A cache was rejected, since writers read definitions with no lock and ahead of the store.
- **Test:** `the_definitions_of_many_tables_fit_a_primary` in `idle_memory.rs`.
- **Cost:** A very large schema needs more `--memory`. At first so did [one transaction with hundreds of changes](one-migration-fills-the-share-of-definitions.md) of a wide table.
