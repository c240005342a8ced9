# A policy that reads an unset setting through a helper is refused

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** With a decoder that is no superuser, a policy with `setting('app.user')` is `0A000` while that is unset. So
  is a parameter's default with `current_setting`.
- **Cause:** By reading: such a decoder cannot read the server's files, and asks only for the names that are direct arguments of
  `current_setting`.
- **What a fix needs:** It should also ask for the other dotted literals in policies, views, bodies and defaults. A value from
  `ALTER DATABASE` avoids it.
- **Test:** `an_unset_setting_that_a_policy_names_through_a_helper_is_null`.
- **Cost:** A needless refusal.
