# The 33rd table to halt was in no kept copy

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of kept copies.
- **How it showed:** 32 tables were set aside one after another. The next awaited its copy, the replica was restarted, and the source was restored. No kept copy had that table's rows.
- **Cause:** Only 32 last snapshots were stored, and 32 more held in memory. Any others were dropped without a word.
- **Fix:** Only the disk's room limits those that are stored. Beyond 256 in memory, the applier stores the oldest before it goes on.
- **Test:** `each_of_many_tables_that_halt_one_after_another_has_its_copy` in `postgres_source/kept_copies/set_aside_tables.rs`.
- **Cost:** A checkpoint for each commit that halts a table for over a second, however many there are. Each report from an upstream looks at them all.
