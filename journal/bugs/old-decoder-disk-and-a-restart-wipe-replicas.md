# A lone decoder's old disk, with a restart of the source or a lost slot, made every replica fill itself again

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a model-run reading of [an earlier fix](old-decoder-disk-beside-an-open-job-wipes-replicas.md).
- **How it showed:** The replica kept a copy and began from nothing, though the source had lost no commit.
- **Cause:** The decoder asked no replica for the rest of its stream after a restart, which might have been a restore, nor when it had no slot.
- **Fix:** It always asks. It leaves out only a replica whose positions lie beyond what the source's WAL allows: that one is sure to be of a lost history, and no session could go on from it. Any other lost stream is judged, and disowned, as the decoder's own would be.
- **Test:** `nor_does_one_whose_source_has_restarted_or_lost_the_slot` in `postgres_source/lost_histories.rs`.
- **Cost:** In these cases too, a lone decoder's first session begins no sooner than 1.5 s after its start. If the source and the decoder are restored together, and the source writes past the lost WAL first, the decoder takes a lost stream. That costs a copy of all tables, which its own disk would have spared (`source-and-decoder-restored-together-now-cost-a-full-copy`).
