# One error while the last commit was read in the WAL stopped replicas, and cost a copy of all tables

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** The source restarted just after a commit that had an origin. The sender that was to show that commit in the WAL had its query cancelled, and all tables were copied.
- **Cause:** Any failure after the login counted as a server that sends no physical WAL (`look` in `source/last_commit.rs`).
- **Fix:** There are three tries, each with a new login. A login that fails ends the session, and the next begins again. A refusal that needs a person counts at once, as before.
- **Test:** `even_if_the_first_try_at_reading_it_fails` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix all tables were copied.
- **Cost:** A server that never sends its WAL is found out 0.6 s later. If its sender hangs, that takes 50 s where it took 30.
