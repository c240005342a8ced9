# A condition on a numeric key failed before its guard in `HAVING`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of `55f74018`, which brought it.
- **How it showed:** `22P02` where the source answers.
- **Cause:** The condition was copied beneath the grouping, and its guard was not.
- **Fix:** The copy keeps a row that it fails for. One that calls a function of the source's is not copied, and so sees one of a group's
  equal values.
- **Test:** `a_condition_on_a_key_does_not_fail_before_its_guard`.
- **Cost:** None.
