# A variable kept its domain's old constraints

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** After `ALTER DOMAIN` replaced a `CHECK`, a `%TYPE` variable went on using the old one.
- **Cause:** Columns' domains were kept until the next mark of a migration, and a domain's constraint sets none.
- **Fix:** Each statement that uses them compares the mirror's `pg_constraint` with the one that they were read from. A change
  counts once the mirror has it, a moment after its commit.
- **Test:** `a_domain_passes_through_every_carrier`.
- **Cost:** Such a statement reads the mirror's index once.
