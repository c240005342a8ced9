# One old disk forked three voters, though every `--voters` was right

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Two voters were removed, emptied and added again. The third came back first, on a backup from in between, led
  alone, and acknowledged writes.
- **Cause:** Addresses that the log has removed are left out of a list, or a stale list would wait for ever. That is safe while
  some member is left to ask, and here none was.
- **Fix:** A voter that its log leaves alone hears from everyone on its list.
- **Test:** `a_disk_from_between_two_removals_and_their_return_waits_for_those_on_its_list` in `tools/sim/tests/sim/old_disks.rs`.
  Without the fix it led alone.
- **Cost:** After a group has shrunk to one, that voter waits at its next start until its list is shortened, and says so.
- **Attack:** A group that was shrunk to one waited at its next start, said why, and led once its list was shortened.
