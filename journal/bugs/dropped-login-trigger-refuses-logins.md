# Logins are refused for a moment after a login trigger's function is dropped or renamed

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of [login triggers](login-trigger-is-silently-skipped.md), which brought it.
- **How it showed:** After `DROP FUNCTION … CASCADE`, a replica that had the commit refused logins for 0.5 s, in one run. A rename did the same.
- **Cause:** The function goes in commit order, and each role's list of triggers follows within seconds, by name.
- **Fix:** A login whose function is gone waits for the next list of triggers, and starts over with that.
- **Test:** `a_login_passes_just_after_its_triggers_function_is_renamed_or_dropped`.
- **Cost:** Such a login takes up to a second.
