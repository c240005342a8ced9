# Under READ COMMITTED, a write that followed a moved row could get `40001`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** [The fix for old snapshots](long-report-pins-primary-memory.md) brought it, and it was never released. A write waited while a large transaction gave one of its rows another key,
  and a later one moved or deleted that row. If the mover had been retired early and its version collected, the write failed. PostgreSQL follows the row.
- **Cause:** A large transaction could log the delete at the old key, and only then wait for the new key to be freed. So a later delete at the new key was either the one that made way, or the row's own,
  and only the mover's commit or version could tell which.
- **Fix:** The delete and the insert are always in one batch (`primary/src/transaction/changes.rs`), which is logged once the new key is held. Whatever made way lies before that delete, so positions are enough.
- **Test:** In `crates/primary/tests/primary/old_statements.rs`, `a_row_is_followed_through_a_key_whose_versions_have_been_collected`, `a_row_that_waited_for_its_key_and_moved_on_is_followed` and
  `old_statements_and_snapshots_are_right_however_rows_have_moved`, which all got `40001` without the fix.
  The older stories there check that fewer than five entries are left, where about ten may be. That held only if no flush fell among their thirty transactions, and with this fix one did.
  They now hold the horizon until the store has flushed all thirty of its own accord, and keep their limit.
- **Cost:** A full batch waits with its transaction for the new key, and may be one delete longer.
