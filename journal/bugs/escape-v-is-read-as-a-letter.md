# From PostgreSQL 17 on, `E'\v'` was still read as the letter

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `btrim(name, E' \t\v')` made `ictor` of `victor`.
- **Cause:** The tokenizer does not know the source's version.
- **Fix:** A client's text is rewritten for that version before it is parsed (`sql/src/syntax/source_reading.rs`).
- **Test:** `functions_and_literals_mean_what_they_do_in_the_sources_version`
  in `tools/e2e/tests/e2e/postgres_source/meaning/mod.rs`.
