# `%TYPE` needed a grant on its table

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A false `42501`, which a handler turned into 0.
- **Cause:** The type was learnt by planning a `SELECT` as the caller.
- **Fix:** It is taken from the table's definition. A view's still needs its query to be bound, and a denial there is `0A000`.
- **Test:** `naming_a_tables_type_needs_no_grant`.
- **Cost:** Each such declaration looks its table up.
