# `WAIT FOR LSN` passes too soon behind a standby whose primary was restored and is not in the decoder's URL

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of waits](bug-wait-passes-on-a-lost-history.md).
- **How it showed:** The primary was restored and written to, while the followed standby ran on. A wait for that write passed, and the replica lacked it.
- **Cause:** Only the standby can be asked, and it has replayed that LSN in the lost history. [With the primary in the URL](bug-wait-passes-behind-a-standby-of-a-restored-primary.md), the wait does not pass.
- **What a fix needs:** Word that the standby has streamed from its primary since the wait began, or else to refuse waits for a bare LSN while the URL names no primary.
- **Test:** `a_wait_does_not_pass_after_a_restore_of_a_primary_that_the_url_does_not_name` in `postgres_source/standbys/waits.rs`, which is expected to fail.
- **Cost:** None.
