# A replica that copies a base backup under load starts again for ever

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With `--retain 20MB`, 110 MB were committed during the copy. The new store was too old once it was
  whole, and the replica took another. Under a lasting load it never answers.
- **Cause:** While it copies, a replica takes in at most `--retain` (at least 64 MB) of commits, and its upstream trims
  its log even for a follower that is connected.
- **Fix:** While it copies, a replica takes in commits and spools for as long as the rest of the copy, and the backlog
  once more, would still fit on its disk. Afterwards the limit counts from the least backlog since the copy, so the
  lanes stay open while it catches up.
- **Test:** `one_base_backup_is_enough_however_much_is_committed_meanwhile` in
  `tools/e2e/tests/e2e/catching_up.rs`, which failed without the fix, and a test in
  `crates/replica/src/backlog_limit.rs`.
- **Cost:** During a copy the stream may take more of the disk than `--retain`. If the disk cannot hold what is
  committed during one copy, the replica still starts again, and says why.
- **Attack:** A stream left by a broken copy was kept until the next copy fitted beside it, and a copy that did not fit was
  never measured again. Now that stream goes first, and the replica asks again every 10 s, which costs the donor a flush.
