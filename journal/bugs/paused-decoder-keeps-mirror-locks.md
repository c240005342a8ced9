# A decoder that is paused as it reads the catalog keeps its locks on the source

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** It was paused while the source printed some long views. An `ALTER TABLE` waited 20 s, and timed
  out.
- **Cause:** The answer does not fit in the socket, and unlike a copy's connection the mirror's has no
  `tcp_user_timeout`.
- **Fix:** That connection has the timeout too, and one for idling in its transaction. The mirror then connects again by
  itself.
- **Test:** `a_migration_does_not_wait_for_a_decoder_that_was_paused_as_it_read_the_catalog` in
  `tools/e2e/tests/e2e/postgres_source/owners_work.rs`.
- **Cost:** none known
- **Attack:** Paused inside the poller's transaction, it still kept `VACUUM FULL pg_proc` waiting for good. The server now
  hangs up on that after 10 s, which costs a reconnect.
  `a_decoder_that_is_paused_as_it_reads_the_schemas_keeps_no_lock_on_the_catalog` in `waits.rs` failed before.
  A decoder with 8,000 tables, on a busy machine, was never hung up on.
