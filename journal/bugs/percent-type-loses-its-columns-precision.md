# `%TYPE` lost its column's precision

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A variable like a `timestamp(0)` column was not rounded, so a lookup found nothing.
- **Cause:** A table's definition has no modifiers for times and arrays.
- **Fix:** The variable's descriptor names its column. When a value might need rounding, the modifier is taken from the mirror of
  `pg_attribute`. Refusing every such variable would have refused each `%ROWTYPE` with a timestamp.
- **Test:** `a_variable_has_its_columns_precision`.
- **Cost:** After a migration, the first such assignment waits for the mirror and reads `pg_attribute` once.
