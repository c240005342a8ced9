# `EXPLAIN` showed the result of a closed function

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights and row security.
- **How it showed:** A view's plan held the salt that a `STABLE SECURITY DEFINER` function in a closed schema returns.
- **Cause:** Reports compute stable calls while they are planned.
- **Fix:** The plan is [withheld](explain-analyze-shows-denied-values.md). Such calls are still computed early, since they
  narrow scans.
- **Test:** `no_plan_shows_a_hidden_value`.
- **Cost:** As there.
