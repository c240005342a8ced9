# A source and its lone decoder that are restored from one moment can cost a needless copy of all tables

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the fix for decoders on old disks, with which it came.
- **How it showed:** Both were restored, and the source was written to before the decoder started. One replica held a lost commit. All tables were copied, and a replica that had lost nothing kept a copy of its store. Answers were right.
- **Cause:** By reading, `catch_up` in `node/takeover.rs` fetches the stream of any replica that ends below the source's position, even a lost history's. The source then lacks commits of the decoder's stream.
- **What a fix needs:** To prove a replica's commits against the source before adopting them. Meanwhile start such replicas only after the decoder is ready.
- **Test:** `a_decoder_that_is_restored_together_with_its_source_copies_nothing` in `postgres_source/old_disks.rs`. It is expected to fail whenever the replica calls within the decoder's first seconds.
- **Cost:** None.
