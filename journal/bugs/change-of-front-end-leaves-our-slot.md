# A decoder on an empty disk that changes to `--read wal` leaves its logical slot behind

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** with `--publication`, the decoder was emptied and started with `--read wal`. Its old slot stayed, and kept WAL.
- **Cause:** it came with [a fix](decoder-drops-a-subscribers-slot.md): the name `freshet` is no longer proof, and with `--read wal` no replica was asked.
- **Fix:** a decoder with no stream that finds such a slot waits for a replica, and takes [its word](change-of-front-end-takes-a-subscribers-slot.md).
  If none gives it in 10 s there is no proof, so the slot is left, with a warning that names it.
- **Test:** `a_change_of_front_end_on_an_empty_disk_leaves_one_slot` in `tools/e2e/tests/e2e/postgres_source/ownership.rs`. Without the fix there were two.
- **Cost:** a first start with `--read wal`, beside another's logical slot of the same name, takes 10 s longer.
