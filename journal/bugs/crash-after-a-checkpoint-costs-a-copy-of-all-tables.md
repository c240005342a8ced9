# A crash just after a checkpoint could cost a copy of all tables on older minor versions

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** On 14.18, a job committed during a checkpoint, and the source crashed. All tables were copied, because
  a segment "has already been removed".
- **Cause:** The crash puts the slot back into WAL that is gone. A session read from the slot, since that place is sure to
  be in the history of a restored server.
- **Fix:** The last commit is in that history too. So unless an old transaction is open, a session begins there, or at the
  start of the oldest open one.
- **Test:** `wal::spared_copies::a_crash_puts_the_slot_back_into_wal_that_is_gone_and_not_needed`.
- **Cost:** None. If an old transaction is open, or nothing has committed since the slot's position, the WAL is still read
  from the slot.
