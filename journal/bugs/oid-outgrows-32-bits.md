# After a restore, `\d` failed on every new table, and a driver found no columns in it

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A table that was made after `freshet restore` had the oid 130720071529971924. psql's `\d` got "invalid input syntax for
  type oid". asyncpg was sent the low 32 bits, and with those `pg_attribute` gave no rows. Primary and replica were alike.
- **Cause:** An oid was four times the table's id, which is a position. So it outgrew 32 bits after a gigabyte of log, and at once
  since a restore leaps ahead.
- **Fix:** Ids wrap around below 2^31. Of two tables that then meet, the younger has the next free oid.
- **Test:** `a_table_that_is_made_after_a_restore_is_found_by_its_oid` in `tools/e2e/tests/e2e/voters/restore.rs`, which failed as psql
  did without the fix; and a unit test of the meeting in `crates/context/src/system/relations.rs`.
- **Cost:** Oids no longer rise with age. Two tables meet about once in 500 million pairs, and then the younger one's oid changes when the older goes.
- **Attack:** After each of four restores in a row, with new tables, schemas and views, all oids were distinct, below 2^31 and the same on a replica. `\d` of tables and keys, and
  `regclass`, worked on both. `\d+` of a view is refused, for lack of `pg_rewrite`. No two ids were made to meet.
