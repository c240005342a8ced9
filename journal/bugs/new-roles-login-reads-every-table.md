# A new role's login read every table for up to a second

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** After `CREATE ROLE` and a later insert, the role read that row with no grant.
- **Cause:** Logins went only by the roles that are polled beside the stream, so the name counted as no role's.
- **Fix:** A login waits until the polled roles and the stream's agree on its name. Each statement of a login that is no role checks that the stream still has none of that name.
- **Test:** `a_new_role_reads_no_later_commit_without_a_grant`, in [postgres_source/roles/logins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/logins.rs).
- **Cost:** A new role's first login can wait a second. A statement of a login that is no role makes one more lookup in memory.
