# Built-in voters whose disks are all old take writes until a follower reaches them

**Open.**

- **Kind:** Lost data
- **Workaround:** Keep clients away from restored voters until a decoder has reached them.
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** Three voters were put back to copies of one moment, with no decoder running. They elected a leader that lacked an acknowledged commit.
- **Cause:** No disk of theirs says that there was more.
- **Why no fix exists:** Take two runs. In both, all voters are killed at one moment, and no follower is running. In the first their disks are then copied, they take a write,
  and the copies are put back. In the second they only stay off for as long. At the last start each voter has the same bytes, flags and clock in both, and hears
  only from the other two, so it does the same in both. The second run is a power cut, after which [they must elect and take writes](../../docs/guarantees.md#when-a-voter-is-lost).
  So they do in the first.
- **What was weighed:** Each rule needs a witness that is not on those disks. Waiting for a follower would let a lost decoder stop all writes, which is promised not to happen,
  and its disk may be as old. A file's inode or time of change tells only of `cp`: a volume's snapshot keeps both, and an honest move to another disk changes them. The age
  of the log is the same in both runs. A client that remembers its last commit could tell, but PostgreSQL's protocol has no place for that at login.
- **What is mended:** Voters give followers two seconds to call, and [thirty if they have had one](../711-waiting-for-a-known-follower.md). A replica that is ahead [stops them](voters-on-one-snapshot-take-writes.md), and [passes no wait](wait-passes-on-a-lost-history.md) for their LSNs.
- **Test:** `nor_do_voters_whose_disks_are_all_old` in `voters/old_members.rs`, which is expected to fail.
- **Cost:** None.
