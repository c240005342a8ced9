# A query with no table may name a collation in a closed schema

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the fix of [`denied-name-passes-where-it-is-not-read`](denied-name-passes-where-it-is-not-read.md), which left it.
- **How it showed:** `SELECT 'a' COLLATE closed.bytes` is `42501` on the source, and a replica answers. By reading, a kept short plan also outlives the `REVOKE` of a
  type's or a collation's schema. No denied value shows.
- **Cause:** Such a query is bound with no snapshot, and so with no rights.
- **Fix:** A binder that has no rights refuses a name with a schema, and the query engine takes over. A plan notes the schemas that it names, and checks them at each run. See [491](../491-revoked-functions-and-closed-schemas.md).
- **Test:** `a_collation_in_a_closed_schema_is_denied_with_no_table_too` and `a_kept_plan_does_not_outlast_the_use_of_a_schema`.
- **Cost:** One check of rights for each such schema at each run.
