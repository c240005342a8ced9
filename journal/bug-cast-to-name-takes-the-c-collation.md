# Text that was cast to `name` was sorted by its bytes

**Open.**

- **How it showed:** The rough schedule of random queries, at seeds 930006 and 930011, sorted `x::name::text` otherwise than a source in English.
- **Cause:** `sql/src/scalar/bind/oids.rs` gives every `name` the collation `C`. In PostgreSQL a cast from a type that has a collation keeps that, even the default.
- **What a fix needs:** The cast must keep its operand's collation. That alone was tried, and undone: it mends the test, but breaks `x::name < 'B'`,
  where the literal becomes a `name` and brings `C` along. So a value must also say that it is a `name`.
- **Test:** `text_that_is_cast_to_a_name_keeps_the_databases_collation` in `crates/freshet/tests/e2e/postgres_source/locales/collations.rs`, marked as expected to fail.
- **Cost:** none, since nothing has changed.
