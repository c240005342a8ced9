# A label that was renamed back cost a copy

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of migrations.
- **How it showed:** The table was copied, "because the name of an enum's label has passed to another".
- **Cause:** Former names were heeded with the physical WAL too, where rows have oids.
- **Fix:** They count only with `pgoutput`, or while the table is being copied.
- **Test:** `wal::spared_copies::a_label_gets_its_first_name_again`.
- **Cost:** None.
