# A second cluster with the same slot name takes the first one's slot at its next restart

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The new decoder was refused, and kept trying. When the first was stopped for 3 s it took the name,
  and dropped that one's slot and publication.
- **Cause:** Only an advisory lock guarded the name, and a decoder with no stream cleared whatever had it (`session/copying.rs`).
- **Fix:** A decoder with no stream that is turned away watches the holder (`node/rivals.rs`). If that is alive, and not its partner, it stays
  out until one of its own replicas holds the stream, or the source has nothing of that name. The first `cluster up` refuses outright.
  A decoder that starts while the other is down has seen nobody, and is taken for that one on an empty disk.
- **Test:** `a_new_cluster_does_not_take_the_slot_while_its_decoder_restarts` in `tools/e2e/tests/e2e/postgres_source/rivals.rs`. Without the
  fix the first cluster got no further commit. `a_decoder_on_a_new_disk_takes_the_place_of_…` beside it guards the fix.
- **Cost:** Watching takes 1 to 4 s. The connection of a vanished decoder may pass for alive, in mid-copy or under another user. Its successor
  then needs a replica, a restart or `source remove`.
