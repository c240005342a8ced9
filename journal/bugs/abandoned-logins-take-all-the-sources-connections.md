# While `pg_class` is locked for minutes, abandoned logins take all the source's connections

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test of the promises.
- **How it showed:** After 153 s with two decoders, 22 processes were waiting, and logins to another database failed.
- **Cause:** A login that times out is dropped and tried again. Its process goes on waiting for the lock, before any of our settings applies, and has given us no key to cancel it with.
- **Fix:** The socket of an abandoned login is kept until the server answers or closes it (`net/sql_client/abandoned.rs`). While four wait at one address for one database, the next comes after 15 s, and each further one after twice as long ([since bounded](logins-stay-throttled-after-a-failover-behind-a-proxy.md)). To stop altogether was rejected, since the address may move to a sound server while a hung one keeps those sockets.
- **Test:** `what_the_source_pays::logins_that_wait_for_a_locked_catalog_do_not_pile_up`.
- **Cost:** If an address moves away from a server on which logins hang, and their sockets stay open, the new one may be met as much later as that has lasted. A lock that lasts a day still takes 16 connections for each decoder.
