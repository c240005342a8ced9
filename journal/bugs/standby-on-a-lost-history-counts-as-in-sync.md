# A standby decoder on a lost history counts as in sync, and then displaces the good stream

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** After a restore of the source, one decoder began afresh, and the other returned later on its old
  disk. It was sent nothing, and was called in sync. The next reconnect cost a copy of all tables, and the replica's
  store.
- **Cause:** `send_synced` in `node/partner.rs` takes the partner's position for an acknowledgement before its tip is
  accepted. `node/takeover.rs` then takes the higher position for the better history.
- **Fix:** Acknowledgements count only once the standby's tip has proved to be of our log. A leading decoder refuses a tip beyond its own as
  forked, so the standby fills itself again.
- **Test:** `a_standby_decoder_on_a_lost_history_does_not_displace_the_good_stream` in
  `tools/e2e/tests/e2e/postgres_source/old_disks.rs`. Without the fix a reconnect cost a copy.
- **Cost:** none known
