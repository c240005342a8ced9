# A polymorphic function refused a domain over an array

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `nvl(tags, tags)` was `0A000`.
- **Cause:** Its result was taken for an array of a domain.
- **Fix:** `anyelement` keeps the domain, and `anyarray` takes its base type.
- **Test:** `values_of_ordinary_types_pass_through_functions_and_views`.
- **Cost:** None.
