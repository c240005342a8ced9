# Removed voters that no other node reaches elect a second leader

**Open.**

- **Kind:** Lost data
- **Workaround:** Retire removed voters for good, and update every `--voters`.
- **How it showed:** Voters 1, 2 and 3 became 1, 4 and 5. Then 1 came back on a disk from before that, 3 on an empty one, and 2 as it was, all with
  their first `--voters` and cut off from the newcomers. They elected a leader, which took writes beside the true one.
- **Cause:** Nothing on those three disks or command lines says that the group has changed.
- **Why no fix exists:** Take a second run, in which 2 is killed and 1 backed up at the same moments, and then all lose power, 3 loses its disk, and no newcomer ever was.
  Voters 1, 2 and 3 then start with the same bytes and flags in both runs, and get the same messages, since nothing else reaches them. So they do the same in both. In the second run
  they are the whole group, with one bad disk, and [the promises](../../docs/guarantees.md#when-a-voter-is-lost) have them elect a leader. Refusing after an emptied disk would not help: give 3 its own backup of that moment, and the second run
  is a plain power cut. Nor would demands on `--voters`: the first lists were right when they were written, and are right in the second run.
- **Nor would a mark on the removed:** Voter 2 was down when it was removed, which is the usual reason to remove one. A removal that waited for it to note that could never replace a dead machine.
  Voter 3 could note its own, but has lost its disk.
- **What is mended:** every form in which some other node does reach them. A decoder or replica that is ahead [stops them](voters-on-one-snapshot-take-writes.md), before any
  election if it calls at their start, for which they [wait thirty seconds](../711-waiting-for-a-known-follower.md) if they have had one. If they have a leader, all of them stop once one is called by a voter whose log has replaced them, or finds that a silent fellow has such a log.
- **Test:** `removed_voters_elect_no_leader_of_their_own` in `tools/e2e/tests/e2e/voters/old_members.rs`, marked as expected to fail. The mended forms
  are the last three in `tools/sim/tests/sim/old_groups.rs`.
- **Cost:** a voter asks each silent member for its log's outline, once in each election timeout.
