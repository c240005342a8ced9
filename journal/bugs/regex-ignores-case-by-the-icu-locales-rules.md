# A pattern ignored case by the ICU locale's rules

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** In Turkish `~* '^i'` found `İzmir`, and the source `Isparta`.
- **Cause:** PostgreSQL pairs letters by `u_toupper` and `u_tolower`, which know no locale.
- **Fix:** So do replicas.
- **Test:** `a_pattern_ignores_case_alike_in_every_locale_of_icu` in `tools/e2e/tests/e2e/postgres_source/forms/constants.rs`.
- **Cost:** None that was measured.
