# A slot that was past the switch of timelines hid a failover that had lost commits

**Fixed.**

- **Kind:** Lost data
- **How it showed:** A script made the slot again on the new primary, or the other decoder read it for a while. Replicas then kept
  a lost commit for good, and lacked the new primary's first.
- **Cause:** Such a slot was taken for one that we had read across the switch, on a standby, and the history file was ignored.
- **Fix:** The stream's place is always held against the switch. On a standby, each reading of the catalog also learns the
  timeline (`source/timeline.rs`), so the stream has the new one before it passes the switch.
- **Test:** `a_slot_that_is_past_the_switch_does_not_hide_lost_commits` in
  `tools/e2e/tests/e2e/postgres_source/switchover.rs`, which kept the lost row without the fix. Beside it,
  `a_standby_that_was_promoted_under_its_reader_costs_no_copy_after_a_restart_of_both` had a needless copy.
- **Cost:** With a standby as the source, a second replication connection, and a round trip for each reading that finds more WAL.
  If no sender is free for that, its promotion costs a fresh copy.
- **Attack:** Only read, against a promotion under a standby's reader and a slot that is past the switch. Nothing was found.
