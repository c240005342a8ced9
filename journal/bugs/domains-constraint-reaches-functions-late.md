# A domain's new constraint reached functions late

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** After `ALTER DOMAIN … ADD CHECK`, a replica answered a call that the source failed with `23514`.
- **Cause:** A function's definition had its domains' constraints, but its digest did not, and neither front end noticed the change.
- **Fix:** The digest covers them, and a change of one has the digests read again. The test asks the source in a new session each time,
  since an old session of PostgreSQL 15 itself misses `SET NOT NULL` on the domain beneath another.
- **Test:** `a_domains_constraint_binds_functions_from_its_commit` in `tools/e2e/tests/e2e/postgres_source/unseen.rs`.
