# A variable of a checked domain over `citext` is refused

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** Assigning text to a `%TYPE` variable of the usual e-mail domain is `0A000`.
- **Cause:** [Assignments check their domains](bug-variable-ignores-its-domains-constraints.md) now, and replicas cannot compute
  this constraint as the source prints it.
- **What a fix needs:** By reading: the extension's operators in their printed form, as in `OPERATOR(public.~*)`. Declaring the
  variable as `text` avoids it.
- **Test:** `a_variable_takes_a_domain_over_citext`.
- **Cost:** A needless refusal.
