# Every error of a `RETURN QUERY` was taken for doubtful

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions, as `handler-around-return-query-catches-nothing` and
  `definer-turns-a-raised-error-into-a-refusal`.
- **How it showed:** No handler caught it, and beneath a definer it became `0A000`.
- **Cause:** The first fix of [its lost rows](return-query-loses-its-rows-before-a-caught-error.md) marked all such errors.
- **Fix:** One is marked only under a handler of the same call, and only if the query for the first row does not have the same
  error.
- **Test:** `an_error_that_the_source_has_too_is_caught_or_keeps_its_code`.
- **Cost:** That query is run once more after such an error.
