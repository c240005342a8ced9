# A count by an index with `INCLUDE` took equal keys for the same value

**Fixed.** It was never released.

- **Kind:** Wrong answers
- **Found by:** A model-run review of [carried columns](../592-fewer-rows-fetched.md).
- **How it showed:** With an index on `(fee) INCLUDE (id)`, `count(*) … WHERE fee = 2 AND scale(fee) = 0` gave 467 at first, and then 675. The sign of a float's zero did the same.
- **Cause:** A count skips the entries of one key once one of them has met the conditions. That was safe while only types whose equal values are the same could be read from an entry. `INCLUDE` carries the others too.
- **Fix:** `Search::is_alike_for_all` now asks for such a type itself.
- **Test:** `a_count_tells_apart_the_carried_values_of_one_key` in `tools/e2e/tests/e2e/postgres_source/meaning/indexes.rs`.
