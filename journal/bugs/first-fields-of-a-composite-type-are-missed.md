# The first fields of a composite type were missed

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** After `CREATE TYPE nothing AS ()`, a row with such a value, and `ALTER TYPE nothing ADD ATTRIBUTE` twice, the
  source printed `(,)` and a replica `()`. It was found by reading the proof, and seen on the first release.
- **Cause:** A table is copied when one of its types' parts has gone or changed. Each field is a part, whose name has the count of
  fields, so adding one changes all the others. A type with no fields had no part to change.
- **Fix:** It has one, which says that it has no fields.
- **Test:** `a_composite_type_that_had_no_fields_shows_its_first_ones` in `tools/e2e/tests/e2e/postgres_source/types.rs`.
