# A table that was rotated unseen, and then got a new owner, was replicated

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** While the decoder was down, the excluded table was rotated twice, and the archive was handed to another role. An unlogged one escaped too, once it was set logged.
- **Cause:** To [spare tables that were never renamed](never-renamed-table-is-taken-for-an-excluded-one.md), a write of the row type that a new owner accounted for was taken for no rename. But it hides any earlier write. Unlogged tables were not looked at.
- **Fix:** Any write of the row type counts, in unlogged tables too.
- **Test:** `lasting_exclusions::a_table_that_is_rotated_unseen_stays_excluded_with_a_new_owner_or_once_it_is_logged`.
- **Cost:** That needless exclusion is open again. It can be lifted, while a leak cannot be taken back.
