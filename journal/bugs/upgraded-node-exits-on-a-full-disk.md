# A node exited if its disk was full at its first start on a new release

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** It exited with ENOSPC on `copy.draft`.
- **Cause:** Raising the directory's version was the one write at a start that did not wait for room.
- **Fix:** It waits like the others.
- **Test:** `a_node_whose_disk_is_full_at_its_first_start_on_this_release_waits_for_room` in `formats/directories.rs`.
- **Cost:** None.
