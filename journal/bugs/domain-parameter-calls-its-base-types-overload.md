# A domain's parameter called its base type's overload

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `Total: 1250`, where the source gives `Total: $12.50`.
- **Cause:** Parameters, fields and results lost their domains.
- **Fix:** They have [descriptors](returned-rows-lose-their-columns-collations.md).
- **Test:** `a_domain_passes_through_every_carrier`.
- **Cost:** A statement with such a variable copies its context once.
