# A stalled sync on the source held back commits that were flushed already

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of a whole night, on separate machines.
- **How it showed:** When the source's WAL stalled, commits from just before showed after 1.7 s on every replica, and after 15 to 53 ms on a standby.
- **Cause:** Behind one address, commits wait until the primary lists its standbys as having them. That was asked on the prober's connection, which was waiting for its own commit's sync.
- **Fix:** Listings have a connection of their own. A side reading that no commit awaits no longer commits either, since glances share its connection.
- **Test:** `what_such_a_standby_has_received_does_not_wait_for_the_probers_connection`, in `postgres_source/standbys/receipts.rs`.
- **Cost:** One more connection, if the URL has one host and that has a standby.
