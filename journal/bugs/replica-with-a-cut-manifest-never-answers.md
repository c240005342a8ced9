# A young replica whose MANIFEST was cut short never answered, or halted

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Cut to 280 bytes, it followed the stream and refused for good. Cut to 170, it halted at each start.
- **Cause:** RocksDB opened the store as it was while it was being made: with no terms, or with no rows at all. Neither was taken for damage.
- **Fix:** Both are, so the replica fills itself again.
- **Test:** `a_young_replica_whose_manifest_has_lost_its_end_fills_itself_again` in `damage.rs`.
- **Cost:** None.
