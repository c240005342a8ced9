# `pg_trgm.similarity_threshold` was not taken from the server's file

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** The manual said that replicas ignore it. New sessions in fact got `0A000` for `%`.
- **Cause:** A name with a dot was carried only if a database or a role set it, since the server's files may hold secrets.
- **Fix:** `defaults.sql` carries this one name, unless the decoder's own user overrules it. `%` is then refused as before.
- **Test:** `the_threshold_of_similarity_is_taken_from_the_servers_file`.
- **Cost:** As with `TimeZone`, a reload of the file reaches only new sessions.
