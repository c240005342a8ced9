# While `pg_class` is locked for minutes, abandoned logins take all the source's connections

**Open.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test of the promises.
- **How it showed:** After 153 s with two decoders, 22 processes were waiting, and logins to another database failed.
- **Cause:** A login that times out is dropped and tried again. Its process goes on waiting for the lock, before any of our settings applies, and has given us no key to cancel it with.
- **What a fix needs:** To keep each unfinished login, and begin no other to that host while a few are waiting, unless their sockets have died. It was found too late for that.
- **Test:** `what_the_source_pays::logins_that_wait_for_a_locked_catalog_do_not_pile_up` is expected to fail.
- **Cost:** None so far.
