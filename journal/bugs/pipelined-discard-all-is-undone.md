# A later error in a pipeline undid DISCARD ALL

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** A pool's next request had the role and the tenant of the last.
- **Cause:** The command stayed in the pipeline's implicit transaction.
- **Fix:** As in PostgreSQL it commits at once, and is `25001` after another statement of the same pipeline.
- **Test:** `a_later_error_in_its_pipeline_does_not_undo_discard_all`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
