# A reader's own function decided a policy

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A policy called a function whose `RETURN` body used `array_position`. A reader's function of that name made
  it show every row.
- **Cause:** The inlined body was looked up in the reader's search path.
- **Fix:** As for [the definer](definer-with-a-standard-body-runs-the-callers-function.md). A namesake in another schema no
  longer makes a printed call of a built-in function a refusal either.
- **Test:** `later_overloads_and_namesakes_change_no_answer`.
- **Cost:** None.
