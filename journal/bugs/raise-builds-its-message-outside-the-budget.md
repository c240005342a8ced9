# `RAISE` built its message outside the budget

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** 1,043 MB for one call, with a budget of 160.
- **Cause:** The message was neither counted nor bounded.
- **Fix:** A notice's arguments are computed and dropped one by one. An error's are counted.
- **Test:** `nested_defaults_and_long_messages_stay_within_the_budget`.
- **Cost:** A message that does not fit is `53200`.
