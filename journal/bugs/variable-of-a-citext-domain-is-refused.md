# A variable of a checked domain over `citext` was refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** Assigning text to a `%TYPE` variable of the usual e-mail domain is `0A000`.
- **Cause:** [Assignments check their domains](variable-ignores-its-domains-constraints.md) now, and replicas cannot compute
  this constraint as the source prints it.
- **Fix:** The operators that may be written with their schema lacked `~*`, `!~*` and `!~~*`.
  Matching `citext` with a regular expression was refused too, and now ignores case.
- **Test:** `a_variable_takes_a_domain_over_citext`.
- **Cost:** None.
