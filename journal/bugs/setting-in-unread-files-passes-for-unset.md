# A setting in the server's files passed for unset

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `current_setting('app.region', true)` gave NULL where the source gave a value, and `%` of `pg_trgm` ignored the server's threshold.
- **Cause:** No catalog lists such a name. A decoder that may not read the files tries those that policies, views and functions spell out, and replicas took all others for unset.
  So they did a name that the decoder's own user overrules, and every name if one try failed. `%` did not ask at all.
- **Fix:** Such a decoder also lists the names that it has found unset, and replicas refuse any other until the session gives it a value. That includes a name which a function computes.
  The threshold is always tried. After a failure each name is tried alone, which has no test.
- **Test:** `a_setting_in_files_that_the_decoder_may_not_read_is_not_taken_for_unset` in `tools/e2e/tests/e2e/postgres_source/unseen.rs`.
