# After its disk had once been full, a replica kept no last copy of a halted table

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of kept copies.
- **How it showed:** The disk was full for 3 s, and then nearly empty. A table later awaited its copy, the source was restored, and no kept copy had the table's rows.
- **Cause:** A full disk has outdated copies removed, if the source is vouched for. That it had been full was forgotten only at the next base backup.
- **Fix:** It is forgotten after the pause that follows it, or if the store does not answer then, once that does.
- **Test:** `a_disk_that_was_once_full_costs_no_later_copy` in `postgres_source/kept_copies/set_aside_tables.rs`. Its first form passed without the fix, since the disk had room again before any write had failed.
- **Cost:** None.
