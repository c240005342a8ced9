# A safe cast was refused for the word `unknown`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `safe_date('unknown')` was `0A000`.
- **Cause:** Rare spellings, such as `now`, were looked for anywhere in the text.
- **Fix:** They must be whole words, or begin the number.
- **Test:** `an_error_that_the_source_has_too_is_caught_or_keeps_its_code`.
- **Cost:** None.
