# A NULL among a function's rows became a row of NULLs

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** A `SETOF orders` function in a select list gave `(,)` for a NULL, and `count` counted it.
- **Cause:** An encoded row had only its fields.
- **Fix:** One more field says whether it is NULL as a whole.
- **Test:** `a_null_among_the_rows_of_a_set_stays_null`.
- **Cost:** A byte or two for each row of a set.
