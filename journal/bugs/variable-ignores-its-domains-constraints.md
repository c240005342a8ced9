# A variable ignored its domain's constraints

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `is_valid(-5)` was true, and `RETURN NULL` passed a `NOT NULL` domain.
- **Cause:** Only arguments and results were checked.
- **Fix:** Every assignment checks the target's domain, unless the value is of that domain already. The constraints of a column's
  domain come from the mirror. Refusing those was tried first, and failed an everyday function of an existing test.
- **Test:** `a_domain_passes_through_every_carrier`.
- **Cost:** After a migration, the first such assignment waits for the mirror and reads its domains once. Assigning to an array of
  a domain is `0A000`.
