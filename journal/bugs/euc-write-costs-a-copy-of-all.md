# In an EUC database, a write with a character that has no Unicode equivalent cost a copy of all tables

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** It is what was left of [a bad byte in a name](bad-byte-in-a-name-stops-every-table.md). In `EUC_JP`, one transaction added a column with such a name, and wrote a row.
  All tables were copied again before that one was set aside. Such a character in a value does the same. No answer was wrong.
- **Cause:** In these encodings the sender converted names and values to UTF-8, and failed with `22P05`. It would have failed there again after a reconnect, so the decoder copied afresh (`source/wire/mod.rs`).
- **Fix:** The sender passes the bytes on as they are, and the decoder converts them by [a list that it has from the server](two-keys-become-one-in-euc.md).
- **Test:** `a_write_with_such_a_name_or_value_has_no_other_table_copied` in `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`, for a name and for a value.
- **Cost:** That of the list.
