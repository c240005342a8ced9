# With `pgoutput`, a short-lived type is missed if a dead index entry goes as its own comes

**Open.**

- **How it showed:** An enum hid its namesake on the search path, and was made and dropped between two readings of the catalog. Just before, another session's scan of
  `pg_depend` had cleared the entry of a type that a savepoint had rolled back. In 4 of 40 rounds a replica showed a commit of that time with the other enum's order.
  Without that scan it did in none of 40.
- **Cause:** The only [trace of such a type](bug-documented-short-lived-objects.md) is that a count of index entries differs from the last reading's. One entry that comes
  and one that goes leave it as it was. It is what is left of [the same bug with casts](bug-cast-hides-in-the-count-of-entries.md).
- **What a fix needs:** A trace that nothing offsets. The rule for casts, more entries than rows, would hold long after every dropped table, since each has a type. For enums
  alone, `pg_enum` might serve. Neither was tried.
- **Test:** `a_type_that_takes_the_place_of_a_dead_index_entry_is_not_passed_by` in `crates/freshet/tests/e2e/postgres_source/short_lived.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
