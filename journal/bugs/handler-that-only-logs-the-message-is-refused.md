# A handler that only logged `MESSAGE_TEXT` was refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `0A000` for a message that went into a notice.
- **Cause:** Only `SQLERRM` itself was followed into a `RAISE`.
- **Fix:** So is the variable that `GET STACKED DIAGNOSTICS` fills.
- **Test:** `an_error_that_the_source_has_too_is_caught_or_keeps_its_code`.
- **Cost:** None.
