# An unused `WINDOW` on a denied column, and names in a closed schema, are answered

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** [a search for siblings of fixes](../247-siblings-of-the-fixes.md).
- **How it showed:** the source gives `42501`, and a replica answers. Without `USAGE` on a schema, that holds for its types, for `regclass` and for `has_table_privilege`
  (`names-in-a-closed-schema-resolve`, from an independent model-run check of the promises). No denied value shows.
- **Cause:** a window was bound only when a call used it. Only the names of relations in `FROM` and of functions were held to `USAGE`.
- **Fix:** a report binds the keys of every `WINDOW`, and a short plan takes no such clause. A client's name of a type or a collation needs its schema, and so
  does a name that is cast to `regclass` or its kin, or given to a function such as `has_table_privilege`. A literal in a view, a policy or a `RETURN` body does
  not, since the source looked that up when the definition was made.
- **What is left:** a short plan that is kept does not check a type's or a collation's schema again after a `REVOKE`. It does check its tables. And a
  `SELECT` with no table takes no snapshot, so its `COLLATE` is not checked.
- **Test:** `a_denied_name_is_refused_even_where_it_is_not_read` and `a_name_in_a_closed_schema_is_denied_unless_a_definition_has_it`.
- **Cost:** a look at the rights for each such name that has a schema.
