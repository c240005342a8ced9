# A policy that asks for a grant never answered while another table was truncated

**Fixed.**

- **Kind:** False errors and refusals
- **Found by:** a model-run test of [the fix of late grants](policy-goes-by-a-revoked-privilege.md), which brought it. No release had it.
- **How it showed:** A policy called `has_table_privilege('posts', 'INSERT')`, and a job truncated another table every second. No answer came in 70 s.
- **Cause:** The statement started again whenever anything in `pg_class` had changed during its wait.
- **Fix:** Only the columns that it has read are compared, and of grants on relations only those that it has asked about.
- **Test:** `a_policy_that_asks_for_a_grant_answers_while_other_tables_change`.
- **Cost:** A statement that scans an unmarked column beside a table still starts again for as long as that column changes every second, in any row.
