# `json_agg` of a function's rows lacked its line breaks

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises.
- **How it showed:** `json_agg(pair(id))` had no line break between its rows.
- **Cause:** Only a written row or an array began a line.
- **Fix:** So does any value of a composite type, in both executors.
- **Test:** `a_row_has_the_sources_fields`.
- **Cost:** None.
