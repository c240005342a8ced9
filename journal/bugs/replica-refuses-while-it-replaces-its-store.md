# A replica refused queries while it replaced a store that was only behind

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** simulator seed 8206891, one of 10,000 at `3e74718`, failed `freshness`. After the cluster had healed, a relay found
  a flipped bit in a segment and filled itself again. Its only follower then needed a base backup, and refused queries for 0.4 s.
- **Cause:** the supervisor closed the old store as soon as no upstream went back far enough, though that store was sound.
- **Fix:** a replica that was answering goes on from the old store, which is flushed and no longer written. Once the new one is whole, and holds all that the old one did, it
  answers from that. Meanwhile it puts its tip to the primary each second, and stops answering if that is of a lost history. It stops too if the store is
  found damaged, or if the copy has no room beside it. Behind PostgreSQL it goes on only while the decoder's session is the same, since the source may
  have lost commits between two. `max_staleness` is refused, and `/health` fails, until it has caught up. The simulator's check is as it was.
- **Test:** `a_replica_goes_on_answering_while_it_replaces_a_store_that_is_only_behind` in `tools/e2e/tests/e2e/cascading.rs`, and the last two
  in `tools/sim/tests/sim/base_backups.rs`.
- **Cost:** the old store's cache is kept while the new store is opened and checked.
