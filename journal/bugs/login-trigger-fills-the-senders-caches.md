# With `pgoutput`, a login trigger made the sender keep a deleted row, or crash the source

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test behind `pgoutput`.
- **How it showed:** On PostgreSQL 17 to 19, a login trigger read a table that was rewritten while the decoder was stopped. A deleted row of a keyless table stayed on the replica. After a column went from `int` to `text`, the sender died of signal 11, twice.
- **Cause:** The trigger runs in the sender too, and loads the table's present definition. `START_REPLICATION` empties no cache, so older rows were read by that definition.
- **Fix:** Where the database has a login trigger, the sender's connection first peeks at one record of the slot, which ends with `InvalidateSystemCaches`.
  Setting `event_triggers = off` needs a superuser. Copying the rewritten tables afterwards would not have prevented the crash.
- **Test:** both tests of `postgres_source/senders_login.rs`.
- **Cost:** One query at each start of a sender, and a peek where there is such a trigger. That needs `EXECUTE` on `pg_logical_slot_peek_binary_changes`, which everyone has by default.
