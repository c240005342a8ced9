# A setting that only the source has, such as `wal_level`, is `42704` and not `0A000`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run reading of the manual's promises.
- **How it showed:** `SHOW wal_level` says "unrecognized configuration parameter".
- **Cause:** replicas know only their own settings' names.
- **Fix:** Freshet has the names of the settings of PostgreSQL 14 to 19, and refuses those that it lacks with `0A000`. A mistyped name is still `42704`,
  as clients that probe for other databases expect. But behind a source, `current_setting(name, true)` of any name without a dot that replicas lack is `0A000`.
  Sending the source's own list was weighed: it would add some 10 kB to each change of a role.
- **Test:** `a_setting_that_only_the_source_has_is_not_called_unknown` in `tools/e2e/tests/e2e/postgres_source/edges.rs`, which asks for each of the source's settings.
- **Cost:** `crates/sql/src/lacking_settings.txt` needs the new names of each later version.
