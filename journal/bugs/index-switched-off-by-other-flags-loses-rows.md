# Rows were lost if a load cleared `indisunique`, or `indisvalid` together with `indisready`

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of indexes that were switched off.
- **How it showed:** One transaction truncated a table, cleared both flags, loaded repeated keys and set the flags again. Or
  `indisunique` was cleared for a load and then set. The source had 110 rows, and the replica 100.
- **Cause:** Only an index that was unique, valid and unready counted as switched off. One that is invalid and unready
  looks like one that is being built or dropped concurrently.
- **Fix:** The step tells them apart where the state does not. No command changes `indisunique`, or makes an index invalid and
  unready in one write (`following/switches.rs`). And an index that could have been the key at the last judgement has lapsed
  if it is now unready or not unique (`judge/lapses.rs`).
- **What is left:** By reading, an index that is made invalid in one statement and unready in the next still passes for one
  that is being dropped. That was not tried.
- **Test:** `wal::unenforced_keys::other_flags_switch_an_index_off_as_well` and
  `with_pgoutput_other_flags_switch_an_index_off_as_well`.
- **Cost:** Such an index is no key until `REINDEX`, as after clearing `indisready`.
