# Text functions were computed as UTF-8, whatever the source's encoding

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In LATIN1 and WIN1252, `md5`, `octet_length` and casts to `bytea` differ for text with an accent. In SQL_ASCII so do `length`,
  `position`, `lpad`, `LIKE` and regular expressions.
- **Cause:** Replicas are never told the encoding (`source/settings.rs`).
- **Fix:** The decoder sends `server_encoding` among the source's defaults. Functions of bytes (`sql/src/scalar/functions/encoded.rs`) use the
  source's bytes in LATIN1 and SQL_ASCII, and elsewhere refuse text beyond ASCII. In SQL_ASCII `length` counts bytes, and what else tells characters
  apart refuses such text.
- **Test:** `text_functions_count_and_hash_in_the_sources_encoding` and `bytes_and_characters_are_the_sources_in_each_kind_of_encoding` in
  `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`. Without the fix `octet_length('café m')` was 7 for LATIN1's 6, and `length` 6 for
  SQL_ASCII's 7.
- **Cost:** those refusals. Behind SQL_ASCII reports compute row by row, without kernels.
- **Attack:** Of some seventy expressions under `SQL_ASCII`, one gave another value: a cast to `name` cuts long text before a character
  of several bytes, and the source within it, which leaves no valid UTF-8. Both tests fail without the fix.
