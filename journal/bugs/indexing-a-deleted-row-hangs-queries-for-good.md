# Indexing a deleted row hung queries for good

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the store.
- **How it showed:** An indexed function never ended for a row that the source had deleted. The builder spun, and queries through
  any index ignored their timeouts.
- **Cause:** A call outside a statement had no budget.
- **Fix:** Each call for an index may take 65,536 steps. A row that needs more is a candidate for every probe, whose statement
  computes it if it is visible.
- **Test:** `an_index_is_built_although_its_function_never_ends_for_a_deleted_row`.
- **Cost:** One more atomic subtraction for each step.
