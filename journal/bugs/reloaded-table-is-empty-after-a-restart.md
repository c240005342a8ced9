# A reloaded table was empty after a restart of the decoder

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the physical WAL.
- **How it showed:** Sixty tables were each truncated and loaded in one transaction. After ten stops of the decoder while it
  caught up, four or five were empty on the replica for good, and nothing was logged.
- **Cause:** While the catalog was polled, a table took its new id before the last rows of the commit were translated. A
  frame that filled meanwhile saved that without the commit. The next session found the table current, and threw the rows
  away.
- **Fix:** `spare_copies` changes no table. It returns swaps, which are applied in the frame of the commit. As a net under
  all such bugs, [a ledger](../../crates/translate/src/wal/ledger.rs) now notes where each row has gone, and each commit checks
  that against the ids that replicas will answer from. A mismatch has the table copied, is logged as a bug, and fails any
  end-to-end test. Counting rows by file was rejected: a count cannot follow a rollback without an entry for each savepoint.
- **Test:** `wal::restarts::a_restart_amid_the_commit_of_a_reload_loses_no_row`.
- **Cost:** The ledger adds a comparison to each row, and an allocation and a few look-ups to each commit.
