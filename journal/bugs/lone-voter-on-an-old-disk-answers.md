# A lone voter on an old disk took writes though its decoders were ahead

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Twelve seconds after its start it showed one of two acknowledged rows, and acknowledged another write. Only
  its followers had stopped.
- **Cause:** It found the fork itself, and told only the asker.
- **Fix:** Decoders show their tip when they first call, and a lone voter listens for that before it leads. Any follower that
  holds commits which it lacks stops it, then or later, and a file keeps it stopped. `freshet restore` accepts the loss. That goes
  on 2^42 positions further, so the followers that it has left are known by how far back they stand. With no follower in reach
  nothing can tell it. A group of several is not stopped so, since one forked follower could then stop a sound group.
- **Test:** `the_only_voter_answers_nothing_from_a_disk_that_is_behind_its_decoder` and
  `it_stops_when_a_follower_shows_it_later_that_it_is_behind` in `tools/sim/tests/sim/old_disks.rs`. Without the fix it answered,
  and never stopped. The stories in `forks.rs` and the simulator's operator now restore the voter once it says so; one that says
  so with no old disk since its last restore fails the seed.
- **Cost:** A lone voter starts in 0.4 s where it took 0.3, and in 2 s if no decoder calls. A follower that has taken
  anything from an old copy stops the latest disk too, until it is emptied. Wire protocol 5.
- **Attack:** It stopped [a voter that could have caught up](emptied-voter-is-taken-for-alone.md), and a second restore. A latest disk
  was not told of `--trust-disk`, which now has a test. With only a replica ahead, behind an emptied decoder, it acknowledged two writes
  before it stopped. The stories in `forks.rs` no longer had a follower ahead of the primary, so three voters now tell each as before.
- **A story that this stops at its set-up:** in `a_replica_that_needs_a_base_backup_takes_none_that_lacks_its_commits` the primary now stops first with about one seed in three,
  and so offers no base backup to refuse. Its one seed later became such a seed, and it failed. It now has twelve, that one among them. With each the replica must keep its
  store, and one of the two nodes must say why; with at least one the replica must refuse.
