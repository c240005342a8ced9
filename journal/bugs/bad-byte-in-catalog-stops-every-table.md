# In a SQL_ASCII database, a default that is not UTF-8 stops every table

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A new column's default had a Latin-1 accent. The decoder dropped its slot, and followed no table
  until that was undone.
- **Cause:** `source/schemas.sql` fetches the value as text, which the server cannot convert.
- **Fix:** The query checks that a default can be sent, in `SQL_ASCII` and in every encoding of one byte. One that
  cannot counts as too long, so its table alone is copied, and set aside if a row has it. Such an expression of a
  generated column is not read. Names, and the `EUC` encodings, are not checked.
- **Test:** `a_default_that_is_not_utf8_stops_no_other_table` and
  `a_byte_that_is_no_character_in_a_default_or_an_expression_costs_only_its_table` in
  `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`. Without the fix no commit arrives.
- **Cost:** One or two small queries more for each reading of the tables.
- **Attack:** Bad bytes in a default, an array's default and an expression, with either way of reading, cost only their
  table, which returned once its row was mended.
