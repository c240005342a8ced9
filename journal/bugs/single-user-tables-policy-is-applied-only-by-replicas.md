# Replicas apply the policies of a table from single-user mode, which the source ignores

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** The source gave two rows, and the replica the one that the policy allows.
- **Cause:** PostgreSQL's `check_enable_rls` applies no policy below oid 16384.
- **Fix:** `RelationRights::binds` has the same condition, for queries and for `row_security_active`.
- **Test:** `single_user::a_policy_on_its_table_hides_what_it_hides_on_the_source`.
- **Cost:** Replicas show a role the rows that the policy's author meant to hide, as the source does. A login that is no role is still denied the table.
