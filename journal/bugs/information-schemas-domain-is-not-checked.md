# A variable of a domain of `information_schema` is not checked

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of variables of domains](variable-of-a-checked-domain-is-refused.md). It is older than that fix.
- **How it showed:** A variable of `information_schema.cardinal_number` takes -1. The source gives `23514`.
- **Cause:** By reading, `system_type` takes that schema's domains for their base types.
- **Fix:** `system_type` no longer knows `cardinal_number`, `yes_or_no` and `time_stamp`. A cast to one checks or rounds its value, a variable gets the domain from the mirror, and any other use is refused.
- **Test:** `a_variable_of_information_schemas_domain_is_checked`.
- **Cost:** The views of `information_schema` make a call for each such cast.
