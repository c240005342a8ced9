# A query with no table may name a collation in a closed schema

**Open.**

- **Kind:** Wrong answers
- **Found by:** the fix of [`denied-name-passes-where-it-is-not-read`](denied-name-passes-where-it-is-not-read.md), which left it.
- **How it showed:** `SELECT 'a' COLLATE closed.bytes` is `42501` on the source, and a replica answers. By reading, a kept short plan also outlives the `REVOKE` of a
  type's or a collation's schema. No denied value shows.
- **Cause:** Such a query is bound with no snapshot, and so with no rights.
- **What a fix needs:** A plan must note the schemas that it names, and check them whenever it runs. It has not been tried.
- **Test:** `a_collation_in_a_closed_schema_is_denied_with_no_table_too`, which is expected to fail.
- **Cost:** None, since nothing has changed.
