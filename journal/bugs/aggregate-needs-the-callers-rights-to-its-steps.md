# An aggregate needed the caller's rights to its steps

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies, as
  `aggregate-needs-the-callers-rights-to-its-steps` and `aggregates-steps-need-the-callers-rights`.
- **How it showed:** A granted aggregate was a false `42501`.
- **Cause:** Each step was run as a client's `SELECT`. PostgreSQL checks the aggregate's owner.
- **Fix:** The steps' origin names the owner as the role that needs `EXECUTE`. What a step calls in turn is still checked for the
  caller.
- **Test:** `a_bound_name_needs_the_rights_that_it_needs_on_the_source`.
- **Cost:** Checking a step copies the context once for each row.
