# Replicas showed lost commits for 30 s more if the active decoder was lost with the primary

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The second decoder logged the loss within a second of the promotion. The replica answered with the lost commit for over 30 s.
- **Cause:** The connection ends before the gate has released the frame that disowns the rows (`node/active.rs`). That frame puts the source's
  position at zero, so the next connection makes way for the dead partner (`node/takeover.rs`).
- **Fix:** The session that disowns the rows goes straight on to the copy, so its frame is released. If it ends sooner, the stream is
  [withdrawn](restore-far-back-never-reaches-replicas.md). A stream that needs a copy anyway [makes way for
  nobody](takeover-during-a-whole-copy-waits-30-s.md).
- **Test:** `lost_commits_are_withdrawn_at_once_though_the_active_decoder_is_lost_with_the_primary` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_failovers.rs`. Without the fix the decoder left the slot to its dead partner.
- **Cost:** none known
