# The copy of all tables never began beside overlapping transactions that roll back savepoints

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Four loaders' transactions overlapped, and each rolled back 600 savepoints. For as long as they ran, the source answered every attempt to make
  the slot with "initial slot snapshot too large". So it went with both front ends, and with any later copy of all tables.
- **Cause:** A slot's snapshot lists each recent transaction and savepoint that has not committed, and has room for only as many as the server has processes. The
  decoder only tried again, with the same odds.
- **Fix:** After the second such error the slot is made without a snapshot (`source/slot.rs`), and each table is left for a copy of its own, which takes an ordinary
  one (`source/new_slot.rs`). If the catalog has changed meanwhile, the slot is first moved on, as before.
- **Test:** `the_first_copy_begins_beside_transactions_that_roll_back_many_savepoints` and the next, in `tools/e2e/tests/e2e/postgres_source/new_slot.rs`.
- **Cost:** Replicas then give up their old tables at once, and queries of each wait for its copy. Copies go three at a time. `verify` [needed its own fix](verify-fails-beside-many-savepoints.md).
