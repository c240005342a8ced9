# The record of statements was open under its other names

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** After `REVOKE SELECT ON pg_stat_statements FROM PUBLIC`, a role read the same rows as `freshet_statements`, with another
  session's error and the value in it.
- **Cause:** That name, and `pg_catalog.pg_stat_statements`, mean nothing on the source, so no grant reached them. The extension's function was not
  asked about either.
- **Fix:** Every name is held to the grants on the extension's view and on its function. Without the extension, a message is still shown to every
  session of the login that was sent it, as the manual says.
- **Test:** `the_record_of_statements_is_closed_under_every_name`.
- **Cost:** None.
