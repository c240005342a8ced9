# An array as a key of `CUBE` was `42601`, and comparing a time with an interval was `42883`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the random queries of `tools/differential`, once only refusals passed for refusals.
- **How it showed:** `CUBE (ARRAY[(a)::int, (b)::int])` and `time '9:00' < interval '10 hours'`, both of which the source answers.
- **Cause:** The respelling of grouping sets took a comma within brackets for the end of a key. And a time became an interval only by
  assignment.
- **Fix:** Brackets nest as parentheses do, and a comparison makes that cast.
  Two more are now `0A000`: `42704` for a cast to an array of a composite type, and `42883` for `LIKE` of `bytea`.
- **Test:** `rare_syntax_is_not_called_a_mistake`.
- **Cost:** None.
