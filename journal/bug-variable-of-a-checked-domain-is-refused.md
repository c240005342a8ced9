# A variable that is declared by a domain's name is refused

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises.
- **How it showed:** `DECLARE p percent` is `0A000`, while `t.p%TYPE` of the same domain works.
- **Cause:** `null_of_type` finds a variable's type by a cast, and a replica casts to no domain.
- **What a fix needs:** The domain must be found by its name and the search path in the mirror, as `%TYPE` finds it by a column. That has
  not been tried.
- **Test:** `a_variable_may_be_declared_by_its_domains_name`, which is expected to fail.
- **Cost:** A needless refusal.
