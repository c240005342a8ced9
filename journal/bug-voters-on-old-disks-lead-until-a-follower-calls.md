# Built-in voters whose disks are all old take writes until a follower reaches them

**Open.**

- **Kind:** Lost data
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** Three voters were put back to copies of one moment, with no decoder running. They elected a leader that lacked an acknowledged commit.
- **Cause:** No disk of theirs says that there was more.
- **What a fix needs:** There is none within the group: the voters start with the same bytes as after a power cut at that moment, and then they must elect. They already give followers two seconds to call. Waiting for one without end was weighed: a lost decoder would then stop all writes after each power cut, and its disk may be as old as theirs. What could be mended is: a replica that is ahead [stops them](bug-voters-on-one-snapshot-take-writes.md), and [passes no wait](bug-wait-passes-on-a-lost-history.md) for their LSNs.
- **Test:** `nor_do_voters_whose_disks_are_all_old` in `voters/old_members.rs`, which is expected to fail.
- **Cost:** None.
