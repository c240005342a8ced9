# `voters add` of a voter that had stopped for good waited for ever

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** By reading. A removed voter that has been [shown to be behind](voters-on-one-snapshot-take-writes.md) takes no part again.
  It was made a learner all the same, and the command waited for it to catch up.
- **Cause:** Such a voter reports no log, and so passed the check of newcomers as an empty one does.
- **Fix:** The command refuses it, and says to start it on an empty directory.
- **Test:** `adding_a_voter_that_has_stopped_for_good_is_refused_and_says_what_to_do` in `tools/sim/tests/sim/old_groups.rs`.
- **Cost:** none.
