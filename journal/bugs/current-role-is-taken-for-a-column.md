# `CURRENT_ROLE` was taken for a column

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A policy with `current_role` showed hidden rows of a table that had a column of that name. With no such
  column it was a false `42703`.
- **Cause:** The parser takes the keyword for a name, and each binder made an exception only for `current_schema`.
- **Fix:** The scalar binder decides once, before any column or variable is looked for. From PostgreSQL 16 that holds for
  `SYSTEM_USER` too.
- **Test:** `current_role_is_never_a_column`.
- **Cost:** None.
