# In an EUC database, a write with a character that has no Unicode equivalent costs a copy of all tables

**Open.**

- **How it showed:** It is what was left of [a bad byte in a name](bug-bad-byte-in-a-name-stops-every-table.md). In `EUC_JP`, one transaction added a column with such a name, and wrote a row.
  All tables were copied again before that one was set aside. Such a character in a value does the same. No answer was wrong.
- **Cause:** In these encodings the sender converts names and values to UTF-8, and fails with `22P05`. It would fail there again after a reconnect, so the decoder copies afresh (`source/wire/mod.rs`).
- **What a fix needs:** To have the sender pass the bytes on as they are, and convert them in the decoder, which has no tables for EUC. None has been tried.
- **Way around it:** Keep such characters out of the tables that are followed.
- **Test:** `a_write_with_such_a_name_or_value_has_no_other_table_copied` in `crates/freshet/tests/e2e/postgres_source/odd_catalogs.rs` is expected to fail, for a name and for a value.
