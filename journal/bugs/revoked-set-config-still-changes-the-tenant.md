# A revoked `set_config` still changed the tenant

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the later fixes to rights and functions.
- **How it showed:** `SELECT - -1, set_config(…)`, or the call in an argument of `EXECUTE`, ran and showed another tenant's row.
  So did a revoked function in a parameter's default.
- **Cause:** Replicas searched the statement's reprinted text for the name. `- -1` prints as a comment, and arguments and defaults
  are in no such text.
- **Fix:** The search is gone. The functions that the current role has lost are part of the statement's locale, which every binder
  has and every kept plan is compared by. Each call is checked where it is bound. A `SECURITY DEFINER` function gets its owner's
  list.
- **Test:** `a_revoked_built_in_function_runs_only_for_those_who_keep_it`, in
  [postgres_source/roles/built_ins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** Each statement of a role looks once more at its snapshot's rights, which are in memory.
