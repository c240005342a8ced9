# A database's default isolation level and timeouts were dropped

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** under a default of `repeatable read`, two statements of one report saw different commits.
- **Cause:** thirteen listed settings were carried, and every other was dropped in silence.
- **Fix:** [every default is followed, known to be harmless, or refused](../230-the-sources-defaults.md).
- **Test:** `the_defaults_of_the_server_the_database_and_the_role_rank_as_on_the_source` in
  `tools/e2e/tests/e2e/postgres_source/session_defaults.rs`.
