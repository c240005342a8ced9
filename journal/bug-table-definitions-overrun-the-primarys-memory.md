# Built-in primary: the definitions of thousands of tables exceed `--memory`

**Open.**

- **Kind:** Memory and delay
- **Found by:** An independent model-run test of the built-in primary.
- **How it showed:** 529 MiB of 244, with 30,000 tables of 40 columns.
- **Cause:** `Catalog` holds every definition outside the budget.
- **What a fix needs:** A bounded cache of definitions, or a refusal. No fix has been tried yet.
- **Test:** `the_definitions_of_many_tables_fit_a_primary` in `crates/freshet/tests/e2e/idle_memory.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
