# With `quote_all_identifiers = on`, a table with a generated column is never copied

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Replicas said for ever that the table was being copied. Other tables went on.
- **Cause:** `source/expression.sql` exchanges the names in a generated column's expression, and does not expect them
  quoted. So each copy fails.
- **Fix:** The setting is turned off at login.
- **Test:** `a_generated_column_is_copied_from_a_source_that_quotes_all_identifiers` in
  `tools/e2e/tests/e2e/postgres_source/source_settings.rs`. Without the fix, the table was never copied.
- **Cost:** none known
- **Attack:** A second reader read the change, and ran its tests behind 14.19, 16.10, 17.6 and 19. Nothing came of it.
