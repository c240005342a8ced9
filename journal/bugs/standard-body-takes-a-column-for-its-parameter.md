# A function with its table's name took a column for its parameter

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `member(team)` read the table `member`, and its policy showed every team's rows.
- **Cause:** The source prints `team = $1` as `member.team = member.team`, and columns went first.
- **Fix:** A name in a printed body that fits both is refused. PostgreSQL has no function that prints the body with numbered
  parameters.
- **Test:** `what_the_source_prints_ambiguously_is_not_guessed`.
- **Cost:** Such a function is `0A000` until its table gets an alias.
