# A cast to a row kept what its fields cut

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `ROW(…)::visit` kept the fraction of a `timestamp(0)` and the hours of an `interval day`. `v.stay := '3'` stored no time for
  three days.
- **Cause:** The result's type claimed limits that the cast had never applied.
- **Fix:** The cast rounds times and cuts names, as a column definition list now does too. It is refused for an interval with fields, and so is a bare
  number as the text of one.
- **Test:** `a_cast_to_a_row_cuts_and_rounds_its_fields`.
- **Cost:** Those refusals.
