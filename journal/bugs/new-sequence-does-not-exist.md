# A new sequence "did not exist" for a moment

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT last_value FROM tickets` gave `42P01` just after the commit that made or renamed it.
- **Cause:** Only the mirror knows sequences, and a mistyped table must not wait for that. So a name waited only if the last mirror had it, or it had `seq` in it.
- **Fix:** The overrides list the names of the other sequences, in commit order. To list all would change them, and so end every kept plan, at each new table with a `serial`.
- **Test:** `a_new_sequence_exists_from_its_commit` in `tools/e2e/tests/e2e/postgres_source/unseen.rs`.
