# A handler caught the error of a text that the source reads

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `try_inet('10/8')` was NULL. So were the time `allballs`, the float `0x10` and the year 294270.
- **Cause:** Whether an error might be caught was guessed from its message.
- **Fix:** An error carries its `ErrorCause`. The parser of each type marks the texts that PostgreSQL may read, and a type that is
  not listed is always in doubt.
- **Test:** `no_handler_catches_the_error_of_a_text_that_the_source_reads`.
- **Cost:** Catching the error of such a text is `0A000`.
