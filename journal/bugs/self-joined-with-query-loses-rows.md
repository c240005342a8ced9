# One reader's condition narrowed a `NOT MATERIALIZED` query for its other readers

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of `55f74018`, which brought it.
- **How it showed:** `SELECT * FROM w WHERE g = 1 UNION ALL SELECT * FROM w WHERE g = 2` silently lost a row, where `w` has a `LATERAL`.
- **Cause:** The condition was put on tables within a shared plan, which kept its id. All readers then got the first one's rows.
- **Fix:** A shared plan that changes gets a new id.
- **Test:** `one_readers_condition_does_not_narrow_a_with_query_for_another`.
- **Cost:** Readers with different conditions each compute the `LATERAL`, as on the source.
