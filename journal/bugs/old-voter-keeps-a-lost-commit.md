# An old voter that was added to a restored group mixed the two histories

**Fixed.**

- **Kind:** Lost data
- **How it showed:** It had just taken a base backup. Added without being emptied, it showed rows that the group lacked, lacked
  the group's own, and could lead.
- **Cause:** Its store was ahead of its WAL, and only WALs were compared. Replay skipped all that the store seemed to hold.
- **Fix:** Before a voter replays or shows anything, it waits for its WAL to be committed as far as its store goes, and compares
  their terms there. A difference counts as damage, so it takes a base backup. Checking the skipped records would not do, since
  replay may begin past the fork.
- **Test:** `an_old_voter_that_is_added_to_a_restored_group_keeps_no_lost_commit` in `tools/sim/tests/sim/old_disks.rs`. Without
  the fix it showed the lost key, and lacked the new one. The outside script now stops at `voters add`, until it restarts the
  restored voter with a list.
- **Cost:** none known
- **Attack:** A second reader looked for a sound store that fails the comparison, by reading and with new seeds, and found none.
