# A planned switchover left our slot on the old primary, which kept all WAL for ever

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** With a cap of 100 MB, the old primary kept 328 MB. `source check` did not name it, `source remove` left the
  slot, and from 17 that server synced no slots.
- **Cause:** Slots on other hosts were tended and dropped only for `--read wal`.
- **Fix:** `source/leftovers.rs` finds ours on every other host of the same cluster: on a standby if it is idle, not synced and
  from before the last promotion, and on a primary of an earlier timeline. The decoder drops them, and so does `source remove`.
  `source check` lists them.
- **Test:** `no_slot_stays_on_an_old_primary_whether_it_follows_or_goes_on` and
  `with_the_decoder_down_the_check_names_that_slot_and_remove_drops_it` in
  `tools/e2e/tests/e2e/postgres_source/switchover.rs`. Without the fix the slot stayed, and the check did not name it.
- **Cost:** One more connection to each other host, with one query a second.
- **Attack:** Only read, for slots that it might take from others. None was found. A slot that is marked as synced cannot be dropped on a
  standby, and there `source check` says to set `sync_replication_slots`, which moves it on.
  A server that the URL does not reach kept the slot, which [has been mended since](moved-address-leaves-the-slot-behind.md).
