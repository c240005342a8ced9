# A decoder or a replica with a full disk took no notice of a restore

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In checking [what can be known of a restore](documented-lost-commits-after-restore.md). A decoder with a full disk had connected to the restored source,
  and replicas went on showing the lost commits. A replica with a full disk did so though its decoder had withdrawn them, or disowned them in a frame.
- **Cause:** Such a decoder runs no session, and only measures the slot. Such a replica follows nobody, and heard no progress reports.
- **Fix:** The decoder holds its stream against the source at each connection, as it does with a server that is unfit (`node/mod.rs`). The replica goes on hearing reports, and
  stops at a withdrawal or a later session, whose frames it cannot take (`replica/src/upstreams/mod.rs`).
- **Test:** `a_decoder_with_a_full_disk_still_withdraws_lost_commits` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`, and
  `a_replica_with_a_full_disk_shows_no_lost_commit` beside it.
- **Cost:** A replica with a full disk refuses queries once its decoder has reconnected. So do all if the source restarts, the decoder's disk is full, and only the slot could give proof.
