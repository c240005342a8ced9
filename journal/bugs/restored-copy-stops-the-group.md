# A replica of a restored copy stopped the group that the copy was taken from

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A restore was rehearsed on a copy of a voter's disk. A replica of that copy was later pointed at the real decoders, and all three
  voters stopped until a person came. This came with [another fix](voters-on-one-snapshot-take-writes.md); before that, only the replica stopped.
- **Cause:** Any position that a quorum lacked was taken to prove that its disks are old. A restore's leap makes such positions with no loss at all.
- **Fix:** A follower that stands beyond such a leap stops no group that has a leader, and is itself told that it is on another history. A voter that starts
  with no leader and is shown one [waits](returning-voter-stops-for-good.md) for the others to elect one.
- **Test:** `a_replica_of_a_restored_copy_stops_no_voter_of_a_group_that_is_running` and `but_voters_that_all_start_together_take_its_word` in
  `tools/sim/tests/sim/old_groups.rs`.
- **Cost:** voters that are all put back to before a restore are stopped only by a follower that calls at their start. For that reason a stray replica still stops
  a lone voter, and a majority that starts while there is no leader, even if one voter has kept running. They go on only with `--trust-disk`:
  see `so_does_a_majority_that_starts_with_no_leader_until_it_is_told_to_trust_its_disks`.
