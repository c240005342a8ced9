# A function had a composite type's old field after the commit

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises.
- **How it showed:** For up to two seconds after `ALTER ATTRIBUTE … TYPE`, a function that returns the type rounded as
  before.
- **Cause:** Only a change of a field's name made its commit wait for a reading of the functions.
- **Fix:** A change of its type, its modifier or its collation does too.
- **Test:** `wal::loads::a_function_has_the_fields_of_its_type_from_the_commit_that_alters_them`.
- **Cost:** Such a commit waits for one reading, as does a new type for a column that a view uses.
