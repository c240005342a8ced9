# `source check` passed a pooler that takes a replication connection for an ordinary one

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The check passed, and the decoder reported a syntax error for ever.
- **Cause:** The check logged in for replication, and sent no command.
- **Fix:** It runs `IDENTIFY_SYSTEM`. If that is taken for SQL, both it and the decoder ask for the server's own address.
- **Test:** `a_pooler_that_knows_no_replication_fails_the_check` in `tools/e2e/tests/e2e/postgres_source/check.rs`.
- **Cost:** none.
