# A generated column that uses `tableoid` stops every table

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Once such a table was made, each reading of the catalog failed with "cache lookup failed for
  attribute -6", and no commit arrived.
- **Cause:** `source/expression.sql` does not expect a negative `varattno`.
- **Fix:** Such an expression is not asked for. The table is followed, and where the source does not send the column, a
  query that uses it is refused.
- **Test:** `a_column_that_is_generated_from_tableoid_stops_no_other_table` in
  `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`. Without the fix no commit arrives.
- **Cost:** That refusal, `0A000`.
- **Attack:** With either way of reading, such a column in a new table stopped no other.
