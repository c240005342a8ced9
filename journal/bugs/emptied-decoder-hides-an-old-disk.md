# Behind an emptied decoder, a lone voter on an old disk acknowledged writes though a replica was ahead

**Fixed.**

- **Kind:** Lost data
- **How it showed:** The only voter came back on a backup, and its decoder on an empty disk. The replica had a later commit. The voter
  acknowledged writes before the replica's word [stopped it](lone-voter-on-an-old-disk-answers.md). A decoder whose disk was as old did the same.
- **Cause:** A lone voter leads once a decoder has shown its tip. A replica reached the voter only through a decoder that held some of the log,
  and only once the voter led.
- **Fix:** A replica shows its tip with each watch. A decoder notes it even when it is empty, with the database that it is of, and shows it to each voter
  that has yet to take part. A voter that an empty decoder has called waits a second for that. The tip is forgotten two seconds after the replica last showed it.
- **Test:** `a_lone_voter_takes_no_write_on_a_disk_that_only_a_replica_is_ahead_of` in `tools/e2e/tests/e2e/resuming.rs`, which now waits for the decoder's
  process before it starts the voter, and `nor_from_one_that_only_a_replica_is_ahead_of` in `tools/sim/tests/sim/old_disks.rs`.
- **Cost:** up to a second more at a start beside an empty decoder, and a change of the protocol. As before, a voter that no decoder reaches cannot know.
