# A load that was read with a later schema put an excluded column's values in spools

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the physical WAL.
- **How it showed:** While the decoder was down, a table was reloaded, and then rewritten with other types. The values of an
  excluded column reached the spools under another column. No query showed them.
- **Cause:** The rows of a truncated table were read with its polled schema, which may be from after a later rewrite.
- **Fix:** If the table has an excluded column, and may have had another file since, its rows are withheld.
- **Test:** `wal::loads::a_load_is_not_read_with_the_schema_of_a_later_rewrite`.
- **Cost:** While the catalog is polled, a second reload of such a table just after the first may cost a copy.
