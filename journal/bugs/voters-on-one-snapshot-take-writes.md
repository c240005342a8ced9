# Voters that were all put back to one snapshot took writes, though their followers were ahead

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Three voters were given their disks of one moment. They elected a leader, which lacked an acknowledged commit and took
  new ones. Only the decoders and replicas stopped.
- **Cause:** Only a lone voter took a follower's word that it is behind. Three old disks agree with each other.
- **Fix:** A voter that finds no leader at its start listens for its decoders, as a lone one does. If one shows a position that no log reaches, in a round of questions
  that began afterwards, it stops before any election. Later, a follower's tip that a quorum confirms to be missing stops the voter that was asked,
  which tells the others. `--trust-disk` overrules both, for that run.
- **Test:** `voters_that_are_all_put_back_to_one_snapshot_elect_nobody_while_a_follower_is_ahead` and `they_all_stop_if_they_hear_of_it_only_later_and_go_on_as_they_say` in
  `tools/sim/tests/sim/old_groups.rs`, and the simulator's reckless plans. In `forks.rs` the three voters are now started with
  `--trust-disk`, since they would else stop before they had used a position again. Its assertions are as they were.
- **Cost:** a voter that starts while there is no leader waits 0.4 s, or 2 s if no decoder calls. One follower that holds commits of a lost history stops a whole
  group, as it does a lone voter, unless a restore gave those up, or [made them](restored-copy-stops-the-group.md).
