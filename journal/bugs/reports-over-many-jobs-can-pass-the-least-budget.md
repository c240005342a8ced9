# Reports after many jobs with random keys can take a replica over its least budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** Six reports at once, after a hundred jobs with UUID keys, took a replica to 160,075,776 bytes of its 160,000,000, in one full run of four.
- **Cause:** About 35 MB of the peak was blocks that had been freed, and that the allocator's eight arenas each kept for half a second. No share of the budget covers those.
  0.1.0 peaked at 138 MB on the same load. Since then resident code has grown by 7 MB and the heap's peak by 13, which used up the slack.
- **Fix:** A replica with under 224MB in all runs with one arena, which keeps freed blocks for 0.1 s. [309](../309-what-fills-a-small-replica.md) has the trials.
- **Test:** `reports_fit_a_replica_after_many_jobs_with_random_keys` in `tools/e2e/tests/e2e/follower_memory.rs`, with its limit as it first was.
- **Cost:** Such a replica's threads share the allocator's locks. On four cores no loss showed.
