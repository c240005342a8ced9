# A prepared statement is denied its type's schema after `SET ROLE`

**Open.**

- **Kind:** False errors and refusals
- **Found by:** an independent model-run test of [the fix of names in closed schemas](denied-name-passes-where-it-is-not-read.md), which brought it.
- **How it showed:** A statement with `'sad'::closed.mood` is prepared, and then run under a role that lacks `USAGE` on `closed`. The source answers, and a
  replica gives `42501`.
- **Cause:** The source checks the schema only when it analyses the statement. A replica binds it again for the new role.
- **What a fix needs:** [A prepared statement must keep what its names meant](prepared-statement-reads-a-table-that-hides-its-own.md). The earlier fix
  stays, since a needless denial is the lesser harm.
- **Test:** `a_prepared_statement_keeps_its_type_under_a_role_that_lacks_the_schema`, which is expected to fail.
- **Cost:** A needless denial.
