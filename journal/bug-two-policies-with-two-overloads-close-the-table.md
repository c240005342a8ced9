# Two policies with two overloads of one function close their table

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** One policy calls `may_see(anyelement)`, and another `may_see(text)`. The table is `0A000` for a reader whom
  both bind.
- **Cause:** Their conditions are joined into one text, with one [list of functions](bug-later-overload-takes-over-a-policy.md),
  in which the second call fits both.
- **What a fix needs:** Both binders should bind each policy with its own list. Giving the polymorphic function another name
  avoids it.
- **Test:** `each_of_two_policies_calls_its_own_overload`.
- **Cost:** A needless refusal.
