# Behind an address that moved, the decoder stayed with the old primary, and mixed the two servers

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Replicas got no further commit and passed `max_staleness`. A table that was copied meanwhile came from the
  new primary, so a replica showed half a transaction.
- **Cause:** Only the other hosts of the URL were watched, and a session's later connections were taken to reach the server that
  had the slot.
- **Fix:** A session is pinned to its server's start time. Each further connection checks that as it logs in, in
  `Connection::open`. Every second a new connection looks where the address leads, and ends the session if that is another server.
- **Test:** `an_address_that_moves_is_followed_although_open_connections_stay` in
  `tools/e2e/tests/e2e/postgres_source/switchover.rs`. Without the fix the replica never got the new primary's row.
- **Cost:** One login a second on the source, which `log_connections` shows and which takes a ninth connection, and one more round trip for each connection.
- **Attack:** An address with a login of over 3 s was never seen to move. Now it has 12 s
  (`an_address_that_moves_and_is_slow_to_connect_to_is_followed_too`, which failed before).
