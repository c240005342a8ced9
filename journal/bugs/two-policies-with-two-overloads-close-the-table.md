# Two policies with two overloads of one function closed their table

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** One policy calls `may_see(anyelement)`, and another `may_see(text)`. The table was `0A000` for a reader whom
  both bind.
- **Cause:** Their conditions were joined into one text, with one [list of functions](later-overload-takes-over-a-policy.md),
  in which the second call fits both.
- **Fix:** If two policies call overloaded names, a report binds each with its own list.
- **Test:** `each_of_two_policies_calls_its_own_overload`, in
  [postgres_source/meaning/functions/bound_names.rs](../../tools/e2e/tests/e2e/postgres_source/meaning/functions/bound_names.rs).
- **Cost:** Where the joined list is ambiguous, the table is read by reports only.
