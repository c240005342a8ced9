# An `EXISTS` with `LIMIT $1` computed its outputs

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix for guards](offset-skips-a-pages-guard.md), which brought it.
- **How it showed:** A call that the source drops raised its error.
- **Cause:** Only a literal was taken for a limit that PostgreSQL drops, but it folds parameters and expressions first.
- **Fix:** No limit keeps the outputs. Nor does `GROUP BY (a, b)`, which was taken for a grouping set.
- **Test:** `a_guard_in_exists_is_called_unless_the_source_drops_it`.
- **Cost:** None.
