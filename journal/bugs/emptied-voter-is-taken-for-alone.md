# A voter that lost its disk while it removed the only other stopped for good, though that one had everything

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Of two voters, the leader had proposed the other's removal when its disk was lost. Started empty, it copied the
  other's store, and then said that its disk was behind, and to empty it. The group had no leader.
- **Cause:** It came with [the rule that a lone voter stops](lone-voter-on-an-old-disk-answers.md). A voter took itself for alone by
  the last change in the best log, committed or not. But until that is committed the other can be elected, and send the rest.
- **Fix:** It is alone only if the committed members, and every change since, leave it so.
- **Test:** `a_voter_that_loses_its_disk_while_it_removes_the_only_other_catches_up_from_that_one` in
  `tools/sim/tests/sim/old_disks.rs`. Without the fix it stopped.
- **Cost:** none known
- **Attack:** Only read, with the test; nothing was found.
