# A `VOLATILE` function sees only its caller's snapshot, so one that polls for a row never finds it

**Fixed** in part. What is left [has no test](../../docs/known-issues.md#without-a-test).

- **Kind:** Wrong answers
- **Found by:** a model's reading of the manual.
- **How it showed:** A loop that waits for a row runs until `statement_timeout`. On the source it ends at the row's commit.
- **Cause:** All the calls of a statement share its view. Each answer is the source's at that commit.
- **Fix:** Under `READ COMMITTED`, a loop of such a function is refused once a turn has changed no variable, if the statement's functions have read a table. `pg_sleep` in a function was refused already. See [492](../492-names-with-two-meanings.md).
- **What is left:** A loop that never sleeps and counts its tries ends by its count or its deadline, with the answer of its snapshot.
  A counted loop gives that answer on the source too, if nothing commits while it runs. Refusing a loop that repeats one query was weighed and not built: a schedule of 360 months that looks up one rate at each turn does the same.
- **Test:** `a_volatile_function_that_polls_for_a_row_is_refused`.
- **Cost:** A copy of the variables at turns 128, 256, 512 and so on.
