# In EUC_JP, two rows whose keys had two codes for one character became one

**Fixed.**

- **Kind:** Lost data
- **How it showed:** As a sibling of [the same in a name](name-with-two-codes-is-taken-for-its-twin.md). A table had the keys `\xA2E2` and `\xADF0`, which are both `≒`. A replica had only one of
  its two rows, whether they were copied or streamed. Outside a key, `=` and `DISTINCT` took the two for the same, and so did a view with one in its text. `EUC_TW` has such twins too, and `EUC_JIS_2004` has codes that equal a pair of others.
- **Cause:** In these encodings the server converted all text to UTF-8, and the decoder never saw which code it had been.
- **Fix:** Names, defaults, the mirror of the catalog, copies and the stream all come as bytes. The decoder asks the server what each code stands for, and keeps those that come back from UTF-8 as they were and are one
  character (`translate/characters.rs`). Any other is no character, and sets its table aside. A view, or a relation of the catalog, that has one is refused.
- **Test:** `the_rarer_of_two_codes_in_a_value_sets_its_table_aside` and `a_view_with_the_rarer_code_is_not_read_as_if_it_had_the_other` in `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`. `every_other_character_of_the_euc_family_is_copied_and_streamed` holds
  the conversion to the server's. In each encoding of one byte, on 15 and 18, the new list was compared with the old by hand, and is the same.
- **Cost:** A table with such a code is set aside, even if it lacks the twin. Each process asks for the list once, which took 0.1 to 0.5 s on a busy machine. Text beyond ASCII
  costs the decoder a lookup for each character, and no longer the source.
