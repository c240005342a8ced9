# `SET TABLESPACE` after a load of any table cost a copy

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the default settings.
- **How it showed:** A migration put one row in a new table, and moved a large one. The large one was copied.
- **Cause:** The origin of moved pages was guessed, and the guess gave up after any load.
- **Fix:** That of [the wrong guess](emptied-table-keeps-its-rows-after-a-move.md).
- **Test:** `wal::spared_copies::a_table_moves_beside_a_load_of_another`.
- **Cost:** None.
