# A `name` was compared as text after `unnest` and some aggregates

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In a database in English, `x < 'B'` was true of `a` where `x` came from `unnest(ARRAY[word::name])`. PostgreSQL compares bytes there.
  So it was after `mode`, `percentile_disc`, `min` and `max` of arrays, and functions in `FROM` that give names.
- **Cause:** Since [a cast to `name` keeps its collation](cast-to-name-takes-the-c-collation.md), a value must say that it is a `name`. These calls dropped that.
- **Fix:** They pass it on (`collation_of_call` in `query/src/bind/expr.rs`, and `aggregate.rs`).
- **Test:** `names_stay_names_through_unnest_aggregates_and_functions_in_from` in `tools/e2e/tests/e2e/postgres_source/locales/collations.rs`.
- **Cost:** none known
