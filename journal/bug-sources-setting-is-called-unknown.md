# A setting that only the source has, such as `wal_level`, is `42704` and not `0A000`

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run reading of the manual's promises.
- **How it showed:** `SHOW wal_level` says "unrecognized configuration parameter".
- **Cause:** replicas know only their own settings' names.
- **What a fix needs:** the names of the source's settings must reach replicas. It has not been tried.
- **Test:** `a_setting_that_only_the_source_has_is_not_called_unknown` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
