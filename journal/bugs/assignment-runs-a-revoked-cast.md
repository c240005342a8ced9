# An assignment to a variable runs a revoked cast to a length

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of variables of domains](variable-of-a-checked-domain-is-refused.md), which brought it for
  domains. The form was refused before.
- **How it showed:** With `varchar(varchar, int, bool)` revoked, an assignment to a variable of a domain over `varchar(3)` is `42501` on the source. A replica
  answers. No denied value shows.
- **Cause:** By reading, the right to that function is checked for a written cast, and not when a variable's value is fitted to its length.
- **Fix:** A role that has lost a cast's function is refused altogether, so no place has to check. See [491](../491-revoked-functions-and-closed-schemas.md).
- **Test:** `a_role_that_has_lost_a_function_which_runs_unnamed_is_refused`.
- **Cost:** Such a role can run no query until it is granted the function.
