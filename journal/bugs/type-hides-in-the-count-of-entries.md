# With `pgoutput`, a short-lived type was missed if a dead index entry went as its own came

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** An enum hid its namesake on the search path, and was made and dropped between two readings of the catalog. Just before, another session's scan of
  `pg_depend` had cleared the entry of a type that a savepoint had rolled back. In 4 of 40 rounds a replica showed a commit of that time with the other enum's order.
  Without that scan it did in none of 40.
- **Cause:** The only [trace of such a type](documented-short-lived-objects.md) was that a count of index entries differed from the last reading's. One entry that comes
  and one that goes leave it as it was. It is what was left of [the same bug with casts](cast-hides-in-the-count-of-entries.md). For a table or a view, the same
  offset made a clear sign a faint one, which is enough only while commits show in order.
- **Fix:** An entry can go only if the last count met more entries than rows. After such a count, a reading also looks into the catalogs' indexes by name
  (`source/hiders.sql`). An entry with no row is a sign if it has the name of an enum, of `citext`, of a built-in type, or of a table or view, in another schema
  than theirs. No counts are compared across readings, so nothing offsets that. An enum or a view that is replaced in its own schema leaves no such entry.
- **Test:** `a_type_that_takes_the_place_of_a_dead_index_entry_is_not_passed_by` in `tools/e2e/tests/e2e/postgres_source/short_lived.rs`. For relations there is only
  `word_of_a_relation_is_a_clear_sign_beside_the_dead_entry_of_a_namesake` in `source/stirrings.rs`.
- **Cost:** While the catalog has dead entries, as for half a minute after a `DROP`, each reading takes about 1 ms longer, and probes an index twice for each table and enum.
  After a namesake is dropped, replicas move from one reading to the next until its entry is cleared, as after a cast. A temporary table that has a lasting one's name then counts as a migration.
