# `source check` passed a user who could not call the functions that the decoder needs

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With `pg_logical_emit_message`, `pg_control_system` or the advisory locks closed to the public, the check passed and the decoder never started.
- **Cause:** The check looked at roles, settings and tables only.
- **Fix:** It tests each function and catalog that the decoder needs, and prints the `GRANT`. It also tries the decoder's DDL, and rolls that back. A decoder does not ask, since it may go on without what it seldom needs.
- **Test:** `the_grants_that_the_check_prints_are_all_that_a_decoder_needs` in `tools/e2e/tests/e2e/postgres_source/check.rs` closes every `pg_` function and catalog, and then runs a decoder on the printed grants.
- **Cost:** The check fires event triggers, in transactions that are rolled back.
