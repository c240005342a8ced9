# Clients that had stopped reading kept two half-empty buffers each

**Fixed.** Over a thousand such clients still pass a small budget: see [journal 442](../442-open-bugs-with-no-test.md).

- **Kind:** Memory and delay
- **How it showed:** 400 clients asked for a long range of keys and read nothing. A primary with 256 MB sometimes held 261.
- **Cause:** A connection is counted at 24 kB. One that was stalled kept a buffer of 128 kB for the batch of 64 kB that was on its way, and an empty one as large.
- **Fix:** While a socket takes nothing, both buffers shrink to what is still to be sent (`server/src/client/outbox.rs`).
- **Test:** `waiting::clients_that_stop_reading_a_range_of_keys_fit`, and `replies_that_a_client_does_not_read_keep_no_spare_room_and_lose_no_byte`.
- **Cost:** The buffers grow again after each stall, when the client is the slower side anyway. That has not been timed.
