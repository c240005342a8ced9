# A decoder on an old disk forgot a later exclusion if every replica was away

**Fixed.**

- **Kind:** Security
- **Found by:** reading, while [the same with a replica](old-disk-forgets-a-second-exclusion.md) was mended.
- **How it showed:** A decoder was restored with the disk and the flags from before a second exclusion, beside an open transaction. No replica called within ten seconds, and it went on without that exclusion.
- **Cause:** With the physical WAL, the source showed only that something is kept off. The open transaction kept the slot from showing the disk's age.
- **Fix:** A change of those flags leaves a second slot, which keeps no WAL, and whose name has their digest. A decoder that cannot account for it waits for a replica. It goes once the first slot has moved on. A digest in the first slot's name would have broken monitors, and lists of slots to leave alone.
- **Test:** `lasting_exclusions::a_second_exclusion_outlasts_an_old_disk_while_every_replica_is_away`, and the one after it.
- **Cost:** One more slot, usually for a second. If none is free, the decoder warns and goes on.
