# After a restore, a table that had been rotated unseen was replicated

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** The source lost a commit, and the excluded table was rotated twice before the decoder was back.
- **Cause:** Lost commits put every remembered oid in doubt, also one that had just been found on the restored source, and had no marks yet.
- **Fix:** Such a table needs none.
- **Test:** `lasting_exclusions::a_table_that_is_rotated_unseen_after_a_restore_stays_excluded`.
- **Cost:** None.
