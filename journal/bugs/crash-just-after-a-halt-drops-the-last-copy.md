# A crash just after a table had halted lost its last rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** reading the code, after [a clean stop](clean-stop-just-after-a-halt-drops-the-last-copy.md) had been mended.
- **How it showed:** The store was flushed, and the replica ended, within the second for which the last snapshot of a halted table is only in memory. If the source was then restored, no kept copy had those rows.
- **Cause:** A start replays only what the files lack, so it never met the halt again.
- **Fix:** Before readers move past a halt, one of the store's own rows names their snapshot. Files that have the halt have that row, and a start pins the snapshot again. A sync on the applier's path was weighed, and would have cost each migration. So was holding back the store's mark, which does not cover readers that are held within a stretch.
- **Test:** `a_replica_whose_files_have_a_halt_and_no_copy_still_has_the_last_rows` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** Two writes to the memtable for each halt. A full disk still gives up such rows while the source vouches for them. The log now names them.
