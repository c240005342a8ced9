# A slow sync on the source made the active decoder doubt its slot

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of a whole night, on separate machines.
- **How it showed:** While the source's WAL stalled for 1.5 s, the active decoder dropped its standby: "it is no longer sure that it holds the slot".
- **Cause:** The prober commits a message to flush the WAL, and waits for that on the one connection whose answers renewed the hold.
- **Fix:** The connection that [shows life](../810-signs-of-life.md) extends the hold too, and never writes.
- **Test:** `the_hold_on_the_slot_does_not_wait_for_the_probers_connection`, in `postgres_source/signs_of_life.rs`.
