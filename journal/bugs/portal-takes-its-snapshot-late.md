# A portal took its snapshot at its first Execute, and so showed its transaction's later writes

**Fixed.**

- **Kind:** Lost data
- **How it showed:** asyncpg opens a cursor by binding a portal. A program opened one on 100 rows, deleted them and wrote back
  what the cursor gave, and so committed an empty table. Others' commits and a new `search_path` showed in the same way.
- **Cause:** Bind only stored the parameters.
- **Fix:** if anything but Describe, Close or its own Execute follows the Bind of a query, its view and its search path are first
  taken for it. That depends on the messages alone, and not on when they arrive. It still runs at Execute. `FOR UPDATE` then leaves
  out the rows that its own transaction has changed since, and writes take their snapshot at Execute, both as in PostgreSQL.
- **Test:** `a_portal_shows_nothing_that_its_transaction_does_after_the_bind` and the five after it, in `crates/server/tests/sql/snapshots.rs`. Without a fix, the first showed a later insert
  and the last missed a row. Those between them failed with earlier forms of this one.
- **Cost:** nothing for the usual Bind and Execute. Otherwise `FOR UPDATE` reads each row once more, and is `0A000` if its own
  transaction has replaced the table meanwhile.
- **Attack:** the first fix opened the portal as a cursor, which PostgreSQL contradicted four times. `FOR UPDATE` gave rows that its
  transaction had deleted, waited for locks at Bind, and failed beyond 64 MB after a Flush. And a query kept the time zone of its Bind,
  which a test even demanded. The fix above replaced it.
  That was then held against PostgreSQL in 215 stories with asyncpg, on a primary and a replica, and no row was wrong. A `FOR UPDATE` portal
  that first runs inside a savepoint ends with the rollback to that (`34000`), where PostgreSQL's goes on.
