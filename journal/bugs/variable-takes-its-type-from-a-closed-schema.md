# A variable may take its type from a table in a closed schema

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes of rights. It is older than they are.
- **How it showed:** `DECLARE p closed.t` and `closed.t.id%TYPE` are `42501` on the source for a role that lacks `USAGE` on `closed`. A replica runs the
  function. No row of the table shows.
- **Cause:** By reading, `columns_of` in `plpgsql/declarations.rs` finds the table with no check of its schema.
- **What a fix needs:** That check, made only at a session's first call, as on the source. It has not been tried.
- **Test:** `a_variable_cannot_take_its_type_from_a_table_in_a_closed_schema`, which is expected to fail.
- **Cost:** None, since nothing has changed.
