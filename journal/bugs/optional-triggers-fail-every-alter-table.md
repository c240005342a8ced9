# With the optional triggers, every `ALTER TABLE` failed in a session with `standard_conforming_strings = off`

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** With `etc/withdraw-at-once.sql` installed, `ALTER TABLE … ADD` failed there with "invalid regular expression".
- **Cause:** It came with [a fix](documented-set-unlogged-fails.md). A function's body is parsed under the caller's settings, and its pattern has backslashes.
- **Fix:** The function pins that setting.
- **Test:** `they_work_whatever_a_session_takes_a_backslash_for` in `tools/e2e/tests/e2e/postgres_source/published_tables.rs`. Without the fix it failed so.
- **Cost:** none.
