# The look at what planning would run misses casts and negators

**Fixed.**

- **Kind:** Security
- **How it showed:** In an attack on [that look](planning-a-copy-runs-a-users-function.md). With no race, a table's owner had a function run as a decoder's user that may only read the table:
  by an index on `note || 'a'::mood` with a cast of `mood` to text, by `NOT` before an operator whose negator is an SQL function, and by a call within `xmlattributes` in extended statistics.
- **Cause:** The catalog records no dependency on an operator's negator, nor on the cast that the planner finds as it inlines `||`, `quote_literal` or `quote_nullable`. And the pattern for a
  call's first argument could run past the end of the call, and take a column of the `xmlelement` around it.
- **Fix:** `source/copy/planned-code.sql` follows negators. Where an expression, a parsed body, a default or a domain's check has one of those built-in functions and a type of the database's own,
  it follows every cast to text. The pattern stays within its node.
- **Test:** `so_is_one_whose_planning_would_come_to_it_by_a_cast_or_a_negator_or_within_xml` in `tools/e2e/tests/e2e/postgres_source/users_code.rs`.
- **Cost:** A table with such an index is set aside also for another role's cast from a type that the index does not use.
