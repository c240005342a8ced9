# A prepared range moved with the time zone

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** After `SET TIME ZONE`, a prepared `tstzrange` literal found other rows than on the source.
- **Cause:** Only `timestamptz` and its arrays were checked against the zone of the `PREPARE`.
- **Fix:** So is every type that holds such times. The statement is refused, as for those.
- **Test:** `a_prepared_range_does_not_move_with_the_time_zone` in `tools/e2e/tests/e2e/postgres_source/forms/constants.rs`.
- **Cost:** None that was measured.
