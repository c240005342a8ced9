# A lone decoder on an old disk, beside an open job, made every replica fill itself again

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of copies.
- **How it showed:** Both replicas stopped, kept a copy and began from nothing, though the source had lost nothing.
- **Cause:** The decoder asked replicas for the rest of its stream only if the slot was beyond it, and the job held the slot back.
- **Fix:** Before its first session a lone decoder that has found its slot waits for replicas to call, and fetches what they have. With no slot it does not wait, since all tables must be copied anyway. Nor does it if the source has restarted since that disk. The first fix asked then too, and so took a lost stream after a restore of both, which stopped it for good (`source-and-decoder-restored-together-stop-for-good`). So an old disk together with a harmless restart still costs replicas their stores.
- **Test:** `a_lone_decoder_on_an_old_disk_beside_an_open_job_makes_no_history_seem_lost` in `postgres_source/lost_histories.rs`.
- **Cost:** A lone decoder's first session begins no sooner than 1.5 s after its start.
