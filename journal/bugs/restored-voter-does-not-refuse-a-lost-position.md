# A restored voter did not refuse a position that the restore had lost

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `wait_for_lsn` on the restored leader said `not in recovery`, which means that no wait is needed, and the row was not there.
- **Cause:** Only followers checked the history. A leader skipped the check for both forms of a position.
- **Fix:** A leader checks as any other node does.
- **Test:** `nor_for_a_commit_that_a_restore_has_lost` in `catching_up.rs`.
- **Cost:** None.
