# In an EUC database, a default with no Unicode equivalent stops every table

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** By reading the code, as the form that was left of [a bad byte in a default](bad-byte-in-catalog-stops-every-table.md).
- **Cause:** `source/schemas.sql` fetches the value as text. `sendable_pattern` knows what the server can convert only where a
  character takes one byte.
- **Fix:** In an EUC database, defaults and expressions are fetched as bytes, and the server converts each by itself. A
  default that it cannot convert counts as too long, so only its table is copied, and an expression as unreadable.
- **Test:** `a_default_with_no_unicode_equivalent_stops_no_other_table` in
  `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`. Without the fix no later commit arrived.
- **Cost:** One more query for each reading of the schemas, and in an EUC database two.
