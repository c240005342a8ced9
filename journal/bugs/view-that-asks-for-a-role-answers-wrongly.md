# A view that masks a column by role showed it to an outsider

**Fixed.**

- **Kind:** Security
- **How it showed:** `CASE WHEN pg_has_role('payroll', 'member') THEN pay END` gave the pay to an outsider, and NULL to a member.
- **Cause:** `pg_has_role` ignored its arguments, and was true for every user with no `--tables`.
- **Fix:** [a login is bound to the source's role](../229-a-login-is-a-role.md), and these functions read the source's grants.
- **Test:** `each_role_reads_and_is_told_just_what_it_is_on_the_source` in
  `tools/e2e/tests/e2e/postgres_source/roles.rs`.
