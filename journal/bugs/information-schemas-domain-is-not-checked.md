# A variable of a domain of `information_schema` is not checked

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of variables of domains](variable-of-a-checked-domain-is-refused.md). It is older than that fix.
- **How it showed:** A variable of `information_schema.cardinal_number` takes -1. The source gives `23514`.
- **Cause:** By reading, `system_type` takes that schema's domains for their base types.
- **What a fix needs:** The constraints of `cardinal_number` and `yes_or_no` must be built in. It has not been tried.
- **Test:** `a_variable_of_information_schemas_domain_is_checked`, which is expected to fail.
- **Cost:** None, since nothing has changed.
