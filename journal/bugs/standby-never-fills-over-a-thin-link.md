# A standby decoder never got past a large transaction over a thin link

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A refill over 50 kB/s made no progress in 100 s, and said that its partner did not have the rows of a committed transaction.
- **Cause:** The standby gave up if no whole chunk had come for 3 s, and each new connection began the same chunk again. So did a takeover that fetched from a peer.
- **Fix:** A piece of a chunk counts as progress (`node/following.rs`).
- **Test:** `a_refill_gets_past_a_large_transaction_on_a_thin_link` in `tools/e2e/tests/e2e/postgres_source/takeover.rs`.
- **Cost:** A peer that does lack the rows is given up after at most 6 s, not 3.
