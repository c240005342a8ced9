# `BYPASSRLS` that was taken and given back between two readings went unseen

**Fixed.**

- **Kind:** Security
- **How it showed:** With a polled catalog, a replica showed a commit from between the two `ALTER ROLE`s as though the role had kept the attribute.
- **Cause:** `pg_roles` has no `xmin`, so the fingerprint was of the attributes' values, and those were as before.
- **Fix:** The poller's session looks each role up by its oid, and counts whether that took a scan of the index. It does only after the role's cached row has been invalidated.
  That is a clear sign, so replicas pass over those commits. A lookup of the same role for another reason, between the change and the count, would hide it. That is likely only for the decoder's own user.
- **Test:** `a_role_that_loses_bypassrls_for_a_moment_is_bound_meanwhile` in `tools/e2e/tests/e2e/postgres_source/short_lived.rs`.
