# In a SQL_ASCII database, a name that is not UTF-8 stopped every table

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The documents said so. A column was given a name with a Latin-1 accent, and no later commit to any table showed until it was renamed.
  So it was in `WIN1252` and `EUC_JP` with a name that has no equivalent in UTF-8.
- **Cause:** The decoder's connections ask for UTF-8, and the server fails any reading of the catalog that has such a name in its answer.
- **Fix:** Those answers come as bytes, and the decoder converts them (`source/wire/names.rs`). A byte that is no character becomes a mark, by which it can
  spell the name again to withdraw the table. A table is set aside if it has a mark in its own name, or in that of its schema, a column, a type, a label or
  a collation. The sender's description of such a table is no longer taken for malformed.
- **Test:** `a_name_that_is_not_utf8_stops_no_other_table`, `a_byte_that_is_no_character_in_any_name_costs_only_its_table` and
  `a_name_with_no_unicode_equivalent_stops_no_other_table` in `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`. Without the fix no commit arrives.
- **Cost:** [What was left in `EUC` databases](euc-write-costs-a-copy-of-all.md) has been mended since. In `SQL_ASCII`, a name with one of the last 128
  characters of Unicode, which are for private use, counts as bad.
