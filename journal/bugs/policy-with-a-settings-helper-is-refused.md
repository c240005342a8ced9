# A policy that reads an unset setting through a helper was refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** With a decoder that is no superuser, a policy with `setting('app.user')` was `0A000` while that is unset. So
  was a parameter's default with `current_setting`.
- **Cause:** Such a decoder cannot read the server's files, and asked only for the names that are direct arguments of
  `current_setting`.
- **Fix:** It asks for every literal that has the form of a setting's name, in policies, views, bodies and defaults.
- **Test:** `an_unset_setting_that_a_policy_names_through_a_helper_is_null`, in
  [postgres_source/meaning/functions/everyday_forms.rs](../../tools/e2e/tests/e2e/postgres_source/meaning/functions/everyday_forms.rs).
- **Cost:** One more pass over the definitions when they or the roles change. A name that is put together at run time is still
  refused while it is unset.
