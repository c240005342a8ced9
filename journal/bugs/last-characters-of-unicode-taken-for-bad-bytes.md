# In UTF-8, a name with one of the last 128 characters of Unicode was misspelled to the source

**Fixed.**

- **Kind:** Security
- **How it showed:** By attacking [the fix for names that are not UTF-8](bad-byte-in-a-name-stops-every-table.md), which caused it. A table with such a name was never published, and so
  never copied. The tables of a role with such a name were read with the decoder's own rights, which that role could abuse.
- **Cause:** Those characters stand for bad bytes in other encodings, and were turned back into bytes in any. The statement then failed within a function of ours, which was taken for an event trigger's refusal.
- **Fix:** In UTF-8 they stand for themselves (`Spelling` in `source/wire/names.rs`). In other encodings, a failure within our own function no longer gives up the owner's rights.
- **Test:** `in_utf8_the_last_characters_of_unicode_are_like_any_other` in `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`.
- **Cost:** One query more on the connection that keeps the publication. If an owner's name has a bad byte and an event trigger fails on our procedure, that owner's tables wait for one of the two to be mended.
