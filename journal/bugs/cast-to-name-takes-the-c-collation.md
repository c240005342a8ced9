# Text that was cast to `name` was sorted by its bytes

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The rough schedule of random queries, at seeds 930006 and 930011, sorted `x::name::text` otherwise than a source in English.
- **Cause:** Every `name` was given the collation `C`. In PostgreSQL a cast from a type that has a collation keeps that, even the default.
  The other way round, a cast to `name[]` gives `C`, and here did not.
- **Fix:** The cast keeps its operand's collation. That alone was tried first, and undone: it broke `x::name < 'B'`, where the literal becomes a `name`
  and brings `C` along. So the derivation also says that the value is a `name` (`value/src/locale/derivation.rs`), for as long as it stays one.
- **Test:** `text_that_is_cast_to_a_name_keeps_the_databases_collation` in `tools/e2e/tests/e2e/postgres_source/locales/collations.rs`.
- **Cost:** Such a name is now sorted by the database's collation, and so is refused where that is. `(x::name)[0]` of such text is refused.
