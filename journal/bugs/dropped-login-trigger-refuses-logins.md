# Logins are refused for a moment after a login trigger's function is dropped or renamed

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Drop the trigger some seconds before its function.
- **Found by:** an independent model-run test of [login triggers](login-trigger-is-silently-skipped.md), which brought it.
- **How it showed:** After `DROP FUNCTION … CASCADE`, a replica that had the commit refused logins for 0.5 s, in one run. A rename did the same.
- **Cause:** The function goes in commit order, and each role's list of triggers follows within seconds, by name.
- **What a fix needs:** A login that waits for a newer list when its function is missing. It has not been tried.
- **Test:** `a_login_passes_just_after_its_triggers_function_is_dropped`, which is expected to fail.
- **Cost:** A client that tries again gets in.
