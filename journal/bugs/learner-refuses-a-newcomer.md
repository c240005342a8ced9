# `voters add` blamed the only voter's list, which was right

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Reckless seed 1824 of the simulator. The only voter was restarting, and had a learner. Adding a third was refused, with the advice
  to restart the voter with a longer list. The operator did so for ever.
- **Cause:** With no leader, the command asks any member. The learner judged the newcomer by its own `--voters`.
- **Fix:** Only the voter itself refuses for that reason. Any other says that there is no leader, and the command waits.
- **Test:** `a_learner_refuses_no_newcomer_for_what_its_own_list_lacks` in `tools/sim/tests/sim/old_disks.rs`.
- **Cost:** none known.
