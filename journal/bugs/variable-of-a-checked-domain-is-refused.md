# A variable that is declared by a domain's name is refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises.
- **How it showed:** `DECLARE p percent` is `0A000`, while `t.p%TYPE` of the same domain works.
- **Cause:** `null_of_type` found a variable's type only by a cast, and a replica casts to no domain.
- **Fix:** The domain is found in the mirror, by its name and the search path. Its modifier and its constraints hold as they do for `%TYPE`, also for the NULL that a
  variable begins with.
- **What failed:** An independent model-run test found two wrong answers in the first fix. A domain over `interval day` read `'3'` as seconds, and is now refused.
  A variable of another's `%TYPE` began as NULL in spite of `NOT NULL`, and now every variable of a domain is checked.
- **Test:** `a_variable_may_be_declared_by_its_domains_name`.
- **Cost:** A change of a domain that no table or signature uses follows with the mirror, and not in commit order. Still refused are an array of a domain, one with a collation
  of its own, and one over `name` or over a type of the source's other than `citext`.
