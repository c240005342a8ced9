# Many labels that were added in one place cost a copy

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of migrations.
- **How it showed:** At about the 24th `ADD VALUE … BEFORE` the same label, the table was copied.
- **Cause:** PostgreSQL renumbered the enum, and labels that had been written with no new name were taken for hidden renames.
- **Fix:** Within one commit of the physical WAL, an enum that has kept all its names has kept its meaning.
- **Test:** `wal::spared_copies::so_many_labels_are_added_in_one_place_that_all_are_renumbered`.
- **Cost:** None.
