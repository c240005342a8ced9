# A slot that somebody had moved on hid a restore, for good

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Our tables were idle beside other work. The source was restored, and its slot was advanced to a place between the lost
  commit and the end of the stream. The replica kept the lost row, never got the one that took its place, and went on.
- **Cause:** A slot past the last commit counted as proof that the server has that commit, even if the landmark after it was missing
  (`source/history.rs`).
- **Fix:** The [last commit is looked for in the WAL](promotion-hides-a-restore.md) first. If that is gone, a slot that is past a missing
  landmark proves nothing.
  Nor does [one that is before that landmark](slot-moved-a-little-hides-a-restore.md).
- **Test:** `nor_does_a_slot_that_somebody_has_moved_on` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix the
  replica had the lost row.
- **Cost:** none known
