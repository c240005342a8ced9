# A leader whose disk is out of inodes halts

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** No file could be made, though bytes were free. Writers hung, and the voter ended with "the store
  failed: Operation failed. Try again". It neither refused with `53100` nor handed over.
- **Cause:** The store and the gauge believe the free bytes, so a flush that keeps failing is taken for a failure of the
  store.
- **Fix:** Once a write has got `ENOSPC` or `EDQUOT`, or no inode is free, the disk counts as full until a trial write
  succeeds. After a flush has found it full, the next waits for a trial write of the memtables' size.
- **Test:** `a_primary_with_no_inodes_refuses_writes_and_goes_on_once_it_has_some`, which failed without the fix, and
  `a_primary_over_its_quota_refuses_writes_and_goes_on_once_that_is_raised`, in
  `tools/e2e/tests/e2e/poor_machines.rs`.
- **Cost:** Trial writes, only after a refusal. No inodes are kept in reserve, so a commit that needs a new file waits
  for one.
- **Attack:** A replica on a disk with no byte left, as under a quota, did not halt, but [stayed full after a
  rollback](rolled-back-job-leaves-replica-full-for-good.md). That is mended. No real quota was tried.
