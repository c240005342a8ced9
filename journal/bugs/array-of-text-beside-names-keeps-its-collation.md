# An array of text that met an array of names kept the database's collation

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In a database in English, `ORDER BY (ARRAY[word::name] || ARRAY[word])[1]` put `a` before `B`. PostgreSQL compares bytes there. So it was with
  `coalesce`, `CASE`, `greatest` and `array_prepend`.
- **Cause:** A single text that becomes a `name` [keeps its collation](cast-to-name-takes-the-c-collation.md), but an array that is cast whole gets `C`. That was known only
  of explicit casts.
- **Fix:** `Derivation::after_casts` in `value/src/locale/derivation.rs` knows it too.
- **Test:** `an_array_of_text_that_meets_names_brings_the_c_collation` in `tools/e2e/tests/e2e/postgres_source/locales/collations.rs`.
- **Cost:** none
