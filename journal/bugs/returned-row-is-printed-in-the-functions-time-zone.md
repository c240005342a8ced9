# A returned row was printed in the function's time zone

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `+09` in a session of UTC.
- **Cause:** A row is held as text, which was made within the function.
- **Fix:** It is made in the caller's locale. A row with a time is not passed to a function in SQL that sets its zone.
- **Test:** `a_row_has_the_sources_fields`.
- **Cost:** The latter is `0A000`.
