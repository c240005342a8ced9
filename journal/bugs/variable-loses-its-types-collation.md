# A variable lost its type's collation

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `<` was wrong for a `%TYPE` variable, a record's field, and a domain's parameter and result.
- **Cause:** Every variable had the one collation of the call.
- **Fix:** Variables have [descriptors](returned-rows-lose-their-columns-collations.md), which their statements are bound
  with.
- **Test:** `a_collation_passes_through_every_carrier`.
- **Cost:** A statement with such a variable copies its context once.
