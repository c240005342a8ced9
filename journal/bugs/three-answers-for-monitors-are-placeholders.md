# `pg_ls_waldir()`, `pg_settings.short_desc` and another database's size are placeholders

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Ask the source for these.
- **Found by:** an independent model-run test of `080aff22`, which brought it.
- **How it showed:** `pg_ls_waldir()` lists no file, although a replica keeps a log on its disk. Any role may call it, where PostgreSQL gives `42501` to all but `pg_monitor`.
  Every `short_desc` is empty. `pg_database_size('template1')` is 0. None of them shows anything that is hidden.
- **Cause:** Monitors fail a whole collector on an error or a NULL there, so each was given a value that they can read.
- **What a fix needs:** Listing the files of the replica's own log, under the function's grants; the source's descriptions in the mirror; and a refusal or the source's figure for the size. None has been tried.
- **Test:** `what_a_replica_does_not_know_is_not_made_up`, which is expected to fail.
- **Cost:** none, since nothing has changed.
