# A revoked built-in function still runs behind `trim` and `SIMILAR TO`

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes of rights.
- **How it showed:** with `rtrim`, `ltrim` or `similar_to_escape` revoked, those forms are `42501` on the source, and a replica answers.
- **Cause:** `trim(TRAILING FROM x)` is given a space to trim, and so was checked as the `rtrim` of two arguments. `SIMILAR TO` was not checked.
- **Fix:** Each form that PostgreSQL's grammar turns into a call is checked as that call. Going through `gram.y` found more of them: `LIKE … ESCAPE`,
  `OVERLAPS`, `system_user` and `unnest` of several arrays. A cast to a length or a precision is checked too, and so are `pg_partition_ancestors`
  and `ts_token_type`, which replicas rewrite.
- **What is left:** `pg_options_to_table` and three helpers of `information_schema` are rewritten into plain SQL before any check, so revoking those has no
  effect. They read nothing but their arguments.
- **Test:** `a_role_that_has_lost_a_function_which_runs_unnamed_is_refused`.
- **Cost:** With only one `rtrim` revoked, `trim(TRAILING 'x' FROM y)` and the form without `'x'` are both refused.
