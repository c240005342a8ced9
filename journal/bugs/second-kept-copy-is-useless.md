# A second kept copy could have older commits than the first, or no readable table

**Fixed.**

- **Kind:** Lost data
- **Found by:** an outside run under faults (seed 224006).
- **How it showed:** A replica replayed an old stream after it had kept a good copy, and kept that too, under a later name.
- **Cause:** A copy was skipped only if another had the very same position, and a table counted as readable while its rows were still being stored.
- **Fix:** Each copy records its log's terms. None is made if a kept one has come further in the same log, or if no table can really be read.
- **Test:** `a_second_loss_before_the_fresh_copy_has_ended_leaves_no_copy_that_cannot_be_read` covers the second rule. The first has a unit test in `kept_copies.rs`. The seed was not run again.
- **Cost:** None.
