# An unused `WINDOW` on a denied column, and names in a closed schema, are answered

**Open.**

- **Kind:** Wrong answers
- **Found by:** [a search for siblings of fixes](247-siblings-of-the-fixes.md).
- **How it showed:** the source gives `42501`, and a replica answers. Without `USAGE` on a schema, that holds for its types, for `regclass` and for `has_table_privilege`
  (`names-in-a-closed-schema-resolve`, from an independent model-run check of the promises). No denied value shows.
- **Cause:** it seems that a window is bound only when a call uses it, and that the function looks its name up without asking for `USAGE`.
- **What a fix needs:** both binders must bind every `WINDOW`, and the lookup must check the schema. It has not been tried.
- **Test:** `a_denied_name_is_refused_even_where_it_is_not_read` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
