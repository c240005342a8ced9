# A function's variable followed its domain seconds late

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model's reading of the manual.
- **How it showed:** After `ALTER DOMAIN … ADD CONSTRAINT`, or a domain's replacement, a variable still took what the source rejects or rounds
  otherwise.
- **Cause:** Variables find their domains in the mirror, and only a change that loosens a domain outdated that.
- **Fix:** Every change of a domain does.
- **Test:** `a_variable_follows_its_domain_in_commit_order`.
- **Cost:** After any such change, queries of the catalog wait for the next reading.
