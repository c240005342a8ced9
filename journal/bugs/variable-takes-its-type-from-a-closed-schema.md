# A variable may take its type from a table in a closed schema

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes of rights. It is older than they are.
- **How it showed:** `DECLARE p closed.t` and `closed.t.id%TYPE` are `42501` on the source for a role that lacks `USAGE` on `closed`. A replica runs the
  function. No row of the table shows.
- **Cause:** By reading, `columns_of` in `plpgsql/declarations.rs` finds the table with no check of its schema.
- **Fix:** Every declaration gets its name from `usable_name`, which checks the schema.
- **Test:** `a_variable_cannot_take_its_type_from_a_closed_schema`.
- **Cost:** The check is made at each call, as for a new connection. The source makes it only at a session's first.
