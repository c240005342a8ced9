# A bound body needed `USAGE` on its schemas

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A false `42501`, for a `RETURN` body, a `BEGIN ATOMIC` body and a domain's constraint.
- **Cause:** Their printed text was bound as if the caller had written it.
- **Fix:** As for [the definer](definer-with-a-standard-body-runs-the-callers-function.md).
- **Test:** `a_bound_name_needs_the_rights_that_it_needs_on_the_source`.
- **Cost:** None.
