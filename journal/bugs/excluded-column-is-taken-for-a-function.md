# An excluded column was taken for a function

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions.
- **How it showed:** `people.phone` gave the value of `phone(people)`.
- **Cause:** An excluded column passed for one that does not exist.
- **Fix:** A qualified name that may be either is `0A000`.
- **Test:** `an_excluded_column_is_not_taken_for_a_function`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** None.
