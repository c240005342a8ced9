# A policy showed later rows by a privilege that had been revoked

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** A policy called `has_database_privilege`. After a `REVOKE` the role read a row that was committed later, for 1 to 17 s. So it was
  with `CREATE` on a schema, sequences, roles' attributes and comments.
- **Cause:** The stream does not mark those changes, so an older mirror stood beside newer rows.
- **Fix:** Such a statement's answer is held until the mirror is confirmed up to its snapshot. See [731](../731-confirming-the-mirror.md).
- **Test:** `no_policy_shows_a_later_row_by_an_older_catalog`.
- **Cost:** Such statements wait about a second while the source is written to. The decoder asks one more question and sends one small commit in each
  such second.
