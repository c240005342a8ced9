# A replica that waited for room, with no transaction open, heard of no restore

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A replica with a full disk got no vouch, though its decoder was well. It got no withdrawal either, and so would show lost commits until it had room.
- **Cause:** `wait_for_room` listened to progress reports beside its look ahead for aborts, in one `select!`. With nothing open the look ahead ends at once, which dropped the listener.
- **Fix:** The look ahead no longer ends the `select!` (`replica/src/upstreams/mod.rs`).
- **Test:** `and_while_its_disk_or_the_replicas_is_full` in `tools/e2e/tests/e2e/postgres_source/silence.rs` failed without it. The test after it restores the source.
- **Cost:** none.
