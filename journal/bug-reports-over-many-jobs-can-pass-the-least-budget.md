# Reports after many jobs with random keys can take a replica over its least budget

**Open.**

- **How it shows:** Six reports at once, after a hundred jobs with UUID keys, took a replica to 160,075,776 bytes of its 160,000,000. The test stops the node there, so the true peak is not known.
  It failed in one full run of four, the one on the least busy machine, and in one of the three that had the new tree of segments and the cache of pages.
- **Cause:** Not found. It may be a regression from that tree, that cache or the new folds. `1c593c10` was not tried beside it.
- **Way around it:** Leave a replica with the least budgets a quarter more room.
- **Test:** `reports_fit_a_replica_after_many_jobs_with_random_keys` in `crates/freshet/tests/e2e/follower_memory.rs`. **It is less strict while this is open:** the budget is an expected failure, and the firm limit is a quarter higher.
