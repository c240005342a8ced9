# A damaged voter that had led alone replaced its files with those of a removed voter

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Reckless seed 4 of the simulator. A group shrank to one voter, which took commits, and was then damaged. A removed voter was running, and
  on its list. It copied that one's store, and deleted its own directory, with the only WAL of those commits.
- **Cause:** A damaged voter with a list of several took itself for one of several, whatever the others' logs said.
- **Fix:** A damaged voter copies nothing if the best log that it is shown leaves it as the only voter. It keeps its files, and names `freshet restore`.
- **Test:** `a_damaged_voter_that_has_led_alone_does_not_give_its_files_up_for_those_of_a_removed_one` in `tools/sim/tests/sim/old_disks.rs`.
- **Cost:** one of two voters that is damaged while it removes the other needs a person. Nobody can tell whether it had gone on alone.
