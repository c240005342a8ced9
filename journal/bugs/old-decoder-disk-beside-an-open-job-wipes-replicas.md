# A lone decoder on an old disk, beside an open job, made every replica fill itself again

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of copies.
- **How it showed:** Both replicas stopped, kept a copy and began from nothing, though the source had lost nothing.
- **Cause:** The decoder asked replicas for the rest of its stream only if the slot was beyond it, and the job held the slot back.
- **Fix:** Before its first session a lone decoder waits for replicas to call, and fetches what they have. The first fix took a lost stream after a restore of both, which stopped it for good (`source-and-decoder-restored-together-stop-for-good`). The second asked nobody once the source had restarted, [which was too little](old-decoder-disk-and-a-restart-wipe-replicas.md).
- **Test:** `a_lone_decoder_on_an_old_disk_beside_an_open_job_makes_no_history_seem_lost` in `postgres_source/lost_histories.rs`.
- **Cost:** A lone decoder's first session begins no sooner than 1.5 s after its start.
