# With `standard_conforming_strings = off` on the source, the decoder never connects again

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** After that default was set on the database and the source restarted, no commit arrived. The decoder
  did not enforce `--max-source-wal` meanwhile: 200 MB were held with a cap of 64 MB.
- **Cause:** Its connections take the source's default, which makes a regular expression in `source/server-problems.sql`
  invalid. The cap is checked only once a session has measured the slot.
- **Fix:** It is set to `on` at login. The cap is also checked, every few seconds, while sessions keep failing before
  they stream.
- **Test:** `a_source_whose_strings_do_not_conform_is_followed` in
  `tools/e2e/tests/e2e/postgres_source/source_settings.rs`. Without the fix, the decoder never connected.
  `the_cap_on_wal_holds_while_sessions_fail_before_they_stream`, beside it, never saw the slot go.
- **Cost:** none known
- **Attack:** Its tests pass behind 14.19, 16.10 and 17.6 too. 19 takes the pinned value, and refuses `off`, so the first
  cannot run there.
