# An assignment to a variable runs a revoked cast to a length

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of variables of domains](variable-of-a-checked-domain-is-refused.md), which brought it for
  domains. The form was refused before.
- **How it showed:** With `varchar(varchar, int, bool)` revoked, an assignment to a variable of a domain over `varchar(3)` is `42501` on the source. A replica
  answers. No denied value shows.
- **Cause:** By reading, the right to that function is checked for a written cast, and not when a variable's value is fitted to its length.
- **What a fix needs:** An assignment must call `check_fitting` too. It has not been tried.
- **Test:** `an_assignment_runs_no_revoked_cast`, which is expected to fail.
- **Cost:** The earlier fix stays, since it answers an everyday form and this one is rare.
