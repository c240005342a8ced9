# A variable of `regclass` was plain text, and so no longer guarded dynamic SQL

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** A `SECURITY DEFINER` function put its caller's text in a `regclass` variable and then in `EXECUTE`. The source rejects what is no
  name. A replica ran it, and a role with no grant read a salary. A `regtype` printed as `20`, and `public.orders` differed from `orders`.
- **Cause:** A function's own queries turned oids into names, as for a client, and a variable took its type from such a query.
- **Fix:** Only a client's rows get names. An assignment to or from such a type asks the catalog (`crates/scalar/src/routines/object_names.rs`).
  `aclitem` and `pg_node_tree`, which nothing here can check, are refused in functions. A variable of `name` or `"char"` has its type's collation and
  length.
- **Test:** `a_variable_of_regclass_or_its_kin_holds_an_object_and_no_other_text`, and the next test.
- **Cost:** Such an assignment makes a report of its statement, and reads the catalog's names. A whole record with such a field is refused.
