# After a schema is renamed, its collations are refused until the next day

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** After `ALTER SCHEMA staging RENAME TO live`, even `WHERE name = 'b'` gave `0A000` for the collation
  `live.bytes`.
- **Cause:** A collation is known by its schema's name, but the fingerprint in `source/settings.rs` covers only
  `pg_collation` and the date.
- **Fix:** The fingerprint also covers the schema of each collation.
- **Test:** `a_collation_follows_its_schema_to_a_new_name` in
  `tools/e2e/tests/e2e/postgres_source/later_changes.rs`. Without the fix the query stays refused.
- **Cost:** A grant on such a schema has the collations read again.
- **Attack:** A second reader read the change and ran its test. Nothing came of it.
