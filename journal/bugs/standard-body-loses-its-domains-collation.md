# A `RETURN` body lost its domain's collation

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** With a parameter of a collated domain, `RETURN w < 'B'` lost a row.
- **Cause:** Such a body takes no collation from its arguments, and so had the database's.
- **Fix:** Its parameters' [descriptors](returned-rows-lose-their-columns-collations.md) have their domains' collations.
- **Test:** `a_collation_passes_through_every_carrier`.
- **Cost:** None.
