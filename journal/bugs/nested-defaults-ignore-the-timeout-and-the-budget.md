# Nested defaults ignored the timeout and the budget

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** Eighteen defaults that each call the one before twice took 527 MB, and gave no answer.
- **Cause:** Their number doubled at each level, with no bound.
- **Fix:** An expression may use 4,096 defaults.
- **Test:** `nested_defaults_and_long_messages_stay_within_the_budget`.
- **Cost:** More are `54001`.
