# The source's own `==`, `count` and `date` were taken for built-in ones

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The source's operator `==` was run as `=`, and its function `count(t)` as the aggregate. Its type `date` was passed over with
  `pg_catalog` late in `search_path`.
- **Cause:** Our parser accepted `==`. `source/overloads.sql` left out functions of rows and of opaque types, and `source/type-namesakes.sql` covered only
  enums and `citext`.
- **Fix:** `==` is refused. Overloads of the functions that take any type are reported whatever their arguments, and a whole row matches any of them.
  So are those of the four `regexp_` functions that PostgreSQL 14 lacks. A built-in type's bare name is refused if the path puts a namesake first.
- **Test:** `the_sources_own_operator_function_and_type_are_not_taken_for_built_in_ones` and
  `the_sources_functions_of_rows_and_opaque_values_and_its_types_are_refused_only_where_they_may_be_meant` in
  `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`. Both failed without the fix.
- **Cost:** those refusals. A read by key that casts to a type with a namesake runs as a report, since only that knows the session's path.
