# From 18, `idle_replication_slot_timeout` invalidated the slot during the first copy, for ever

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With a timeout of 15 s and a copy of 30 s, each checkpoint invalidated the slot, and the copy began again.
- **Cause:** Nothing used the slot between its making and the end of the copy.
- **Fix:** Once an unread slot has been idle for a third of the timeout, the prober advances it to where it already is. That changes only `inactive_since`. `source check` names the setting, since a decoder that is down can do nothing.
- **Test:** `the_slot_is_kept_in_use_during_the_first_copy` in `tools/e2e/tests/e2e/postgres_source/side_connections.rs`.
- **Cost:** From 18, one more small query a second.
