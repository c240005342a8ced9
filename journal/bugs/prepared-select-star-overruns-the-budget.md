# Prepared `SELECT *` statements overran the budget

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of memory under stress.
- **How it showed:** On a table of 300 columns, nodes reached twice their budgets before `53200`.
- **Cause:** A statement was counted by its tokens, and `*` is one.
- **Fix:** It counts for its tokens or its result's columns, whichever are more.
- **Test:** `a_prepared_star_counts_for_all_its_columns`, in [postgres_source/drivers/kept_definitions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/kept_definitions.rs).
- **Cost:** Fewer such statements fit.
