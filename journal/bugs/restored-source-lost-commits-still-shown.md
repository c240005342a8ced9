# After a restore with no slot, replicas showed lost commits though the decoder had connected

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The source was put back from a base backup, which has no slots, and wrote more WAL than it had lost. The fresh copy waited for an
  open job, and meanwhile the replica answered with the lost row.
- **Cause:** The WAL is long enough, and the last commit cannot be compared without the slot. So `source/slot.rs` asks for a plain copy, and the rows
  are not disowned.
- **Fix:** A history is trusted only on proof. The stream carries one record of whose rows these are (`translate/lineage.rs`, and the
  timeline in the source position), and one function holds every connection against it (`source/history.rs`). With no slot, the proof is
  that the server has not restarted, or a *landmark* after the last commit: twenty transactions of
  our own that commit or roll back at random, whose fates `pg_xact_status` remembers. With no proof the rows are disowned, as if they were
  lost.
- **Test:** `lost_commits_are_withdrawn_though_the_restored_source_has_no_slot` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix the lost row went on showing.
  `replicas_go_on_answering_if_only_the_slot_is_lost_even_across_a_restart` holds the other side.
- **Cost:** Formats 6. A landmark takes 21 transaction ids, and about ten count as rollbacks. One is left when commits pause for a second,
  at most every ten seconds. If the source both restarts and loses the slot, and [no proof is left](lost-slot-and-a-restart-stop-replicas.md),
  replicas now refuse until the copy is whole.
