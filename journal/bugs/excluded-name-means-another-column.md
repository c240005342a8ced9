# The name of an excluded column silently meant another column

**Fixed.** It is in `1c593c10` too.

- **Kind:** Wrong answers
- **How it showed:** With `--exclude-columns i.email`, `SELECT id FROM o WHERE id IN (SELECT id FROM i WHERE email = 'a')` read `o.email`, and gave other rows than the source.
  `o NATURAL JOIN i` joined on fewer columns, and `GROUP BY email` fell through to an output's name.
- **Cause:** A replica's table had no trace of its excluded columns, and SQL looks further for a name that it does not find.
- **Fix:** A table's definition has the excluded names, which the mirror already showed. Wherever a bare name would fall through, the query is refused with `42703` if any of its tables so far
  has excluded that name (`query/src/bind/excluded.rs`). Tracking hidden columns through every scope would refuse less, but belongs in the one binder that is to come.
- **Test:** `an_excluded_columns_name_is_not_taken_for_another_columns` in `tools/e2e/tests/e2e/postgres_source/kept_off_elsewhere.rs`. Such queries were seen to give wrong rows on `1c593c10`.
- **Cost:** A bare outer reference is refused if an unrelated table of the query has excluded its name.
- **Upgrades:** The first fix left a table that 0.1.0 had sent without the names until it was next altered, and the test of format 7's samples failed for that. The decoder now sends those definitions again.
