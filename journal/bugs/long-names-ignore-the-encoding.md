# A long text was cut to a `name` by the bytes of UTF-8, whatever the source's encoding

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In a `SQL_ASCII` database, `length(repeat('é', 70)::name::text)` differed from the source's. `LATIN1` has the same fault.
- **Cause:** The cast kept the whole characters that fit 63 bytes of UTF-8.
- **Fix:** `sql/src/scalar/functions/encoded.rs` counts the source's bytes.
- **Test:** `a_long_name_is_cut_to_the_sources_bytes` in `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`. It failed without the fix.
- **Cost:** the cast is `0A000` if it would split a character under `SQL_ASCII`, or may cut text beyond ASCII in an encoding whose bytes we do not know.
