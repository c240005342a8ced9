# A change of the catalog while the slot was being made lost a table's later rows

**Fixed.**

- **Kind:** Lost data
- **How it showed:** With no fault, a table that was published late got none of its later rows, a replaced column read NULL, and a
  new table made the sender fail until all tables were copied again.
- **Cause:** PostgreSQL makes a slot in two waits, and ignores the commits of the first. A sender that reads from the slot's
  beginning decodes those who wrote during the second with a catalog that lacks them, and caches what it finds.
- **Fix:** `source/new_slot.rs` compares the catalog before the slot with that at its snapshot. If they differ, the copy takes the
  snapshot of a later, temporary slot, and ours is moved on to that, so no sender ever reads its beginning. Later migrations do
  not matter, so this ends. Copying the changed tables later would not have stopped the sender from failing.
- **Test:** `a_table_that_is_published_while_the_slot_is_made_gets_its_later_rows` and the five after it, in `tools/e2e/tests/e2e/postgres_source/new_slot.rs`. Without the fix they had a row missing, a wrong row, or
  two copies. Those about migrations that never pause guard the fix: its first form, with room for one slot, never finished.
- **Cost:** Two readings of the catalog for each copy of all tables. After a migration, a second wait for open transactions, and a
  second slot during the copy. With no second slot free, the slot is made up to three times. Then it is moved on, which may take
  half a minute, and each table is copied by itself while its queries wait.
- **Attack:** Many first copies under overlapping writers and migrations that never paused, on 15 and 18, with one slot, and beside another
  logical slot. Before the fix that load cost a second copy six times of six. After it, each ended with one copy and the source's rows.
