# A voter with an old control file led alone, beside its group

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test.
- **How it showed:** A lone voter had been given two others within one term, and started again with its file `voter` from before that. Two leaders acknowledged writes.
- **Cause:** The members are known only from that file, which was held against the WAL by the last entry's term alone.
- **Fix:** Each entry has the index of the last change of members. A control file that lacks that change is damage, and the voter copies another. `freshet restore` does not mind, since it replaces the members. See [Files that must agree](../710-files-that-must-agree.md).
- **Test:** `a_voter_whose_control_file_lacks_a_change_of_members_copies_another` and `such_a_voter_can_still_be_restored`, in `voters/old_files.rs`.
- **Cost:** A byte or a few in each entry. The first start after an upgrade is not checked.
