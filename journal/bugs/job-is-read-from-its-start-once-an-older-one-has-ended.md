# A resumed job was read from its start if an older one had just ended

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** Of two jobs the older committed, and the decoder restarted before the next round of bookmarks. It read
  405 MB again, and `154e4b65` read 4 MB.
- **Cause:** Since the fix of `job-is-lost-when-another-resumes`, `Resumed::needed_from` took no listed transaction for
  ended.
- **Fix:** A start before the saved restart proves that a transaction has ended, unless it is older than the slot.
- **Test:** `wal::restarts::a_job_goes_on_from_its_bookmark_once_an_older_one_has_ended`.
- **Cost:** None.
