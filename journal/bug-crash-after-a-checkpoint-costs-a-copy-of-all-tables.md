# A crash just after a checkpoint can cost a copy of all tables on older minor versions

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** On 14.18, a job committed during a checkpoint, and the source crashed. All tables were copied, because a
  segment "has already been removed".
- **Cause:** The crash puts the slot back into WAL that is gone. A session reads from the slot, since only that place is sure
  to be in the history of a restored server.
- **What a fix needs:** To begin at the first record that the server still has, if that is no later than both the saved
  restart and a commit which proves the history.
- **Test:** `wal::spared_copies::a_crash_puts_the_slot_back_into_wal_that_is_gone_and_not_needed`. It is an expected failure.
- **Cost:** One copy of all tables. No answer is wrong.
