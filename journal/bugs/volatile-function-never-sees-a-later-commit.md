# A `VOLATILE` function sees only its caller's snapshot, so one that polls for a row never finds it

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Poll from the client.
- **Found by:** a model's reading of the manual.
- **How it showed:** A loop that waits for a row runs until `statement_timeout`. On the source it ends at the row's commit.
- **Cause:** All the calls of a statement share its view. Each answer is the source's at that commit.
- **What a fix needs:** A new view for each statement of such a function under `READ COMMITTED`, and with it new rights, definitions and
  remembered results, which all belong to the one view now. That has not been tried. [The stale answer that passed for
  fresh](function-is-told-a-position-beyond-its-snapshot.md) is mended. Polling from the client avoids the rest.
- **What was considered:** Moving to a later view only within a loop that spins. Calls that are folded or remembered would then show older rows after the
  wait than the loop did, and the manual promises the caller's snapshot. Refusing such a loop would also refuse one that ends by the clock. Neither was built.
- **Test:** `a_volatile_function_that_polls_sees_a_later_commit`, which is expected to fail.
- **Cost:** None, since nothing has changed.
