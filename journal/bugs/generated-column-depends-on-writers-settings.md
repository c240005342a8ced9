# A generated column was computed without its writer's settings

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Stored columns of `f::text` and `b::text` were written under other `extra_float_digits` and `bytea_output`. The replica showed
  other values than the source had stored.
- **Cause:** Before PostgreSQL 18 a replica computes such a column. PostgreSQL calls these casts immutable, and the stream does not tell the writer's settings.
- **Fix:** Replicas are not given an expression that prints a float, a `bytea`, an `interval` or a geometric value, by a cast, `||`, `quote_literal` or
  `quote_nullable`, nor one with `quote_ident` (`source/writers-settings.sql`). It goes by each argument's type, so `md5(b) || id::text` is still computed.
- **Test:** `a_generated_column_is_what_its_writers_settings_made_it` and `only_a_generated_column_that_depends_on_those_settings_is_refused` in
  `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`. Without the fix the replica gave `0.30000000000000004` for `0.3`, and `\x6162` for `ab`.
- **Cost:** a query that uses such a column is refused with `0A000`. From 18, and with `--read wal`, the stored value is sent, and nothing is refused.
  `AT TIME ZONE` has [a bug of its own](generated-column-with-a-writers-abbreviation.md).
