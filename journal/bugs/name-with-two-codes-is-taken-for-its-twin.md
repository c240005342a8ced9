# In EUC_JP, a name with the rarer of two codes for a character was taken for the other

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** By attacking [the fix for names that are not UTF-8](bad-byte-in-a-name-stops-every-table.md). `EUC_JP` has two codes for `≒`, `№` and some twenty others, and `EUC_TW` for
  all of its first plane. A table whose name or whose owner's name had the rarer one was "being copied" for ever, and one that was renamed so took the place of its twin on replicas, which answered with the wrong table's rows.
- **Cause:** Both codes become the same in UTF-8, and that becomes the usual one on its way back.
- **Fix:** A code that would not come back as it was counts as bad bytes, [as in a value](two-keys-become-one-in-euc.md). So its table is set aside, and is withdrawn by its true name. An owner may keep such a name.
- **Test:** `a_name_that_comes_back_as_another_sets_its_table_aside` in `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`.
- **Cost:** A table with such a code in a label or a type's name is set aside too, though it could be followed before.
