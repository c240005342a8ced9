# With `--publication`, a slot that `pg_upgrade` had carried to a new server kept WAL without a cap

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** The decoder refused the new server, and said so. It left the slot there to grow past `--max-source-wal`.
- **Cause:** [The fix for our own publication](upgrade-carries-our-slot-past-the-cap.md) reads its comment. Beside a given one, nothing on the source says whose the slot is.
- **Fix:** An upgrade keeps the database's oid and the fates of transactions, so our landmark proves where the server came from (`source/wal_limit.rs`). The stream is then as good a
  witness as on the old server. Besides, the slot's statistics must show that nobody has read it there, and no publication of another decoder's may be beside it.
- **Test:** `so_does_a_carried_slot_beside_a_given_publication_unless_it_is_a_strangers_or_has_been_read` in `tools/e2e/tests/e2e/postgres_source/slots_out_of_reach.rs`. It runs a real
  `pg_upgrade`, from 15 to 15, and makes the slot as one of 17 would. No `pg_upgrade` of 17 was run. It replaces a test whose new server was a stranger with the same schema. That one's slot must stay, as it now checks too.
- **Cost:** A decoder that has read a standby has left no landmark, and still leaves such a slot. A crash resets the statistics, so a later cluster's slot of the same name [could then be dropped](old-decoder-drops-a-later-clusters-slot.md),
  until a later fix. On the old server it still can, if its decoder is down and it holds more than our cap.
