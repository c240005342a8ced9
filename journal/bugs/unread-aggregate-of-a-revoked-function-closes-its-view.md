# A view's unread aggregate of a revoked function closes the view

**Open.**

- **Kind:** False errors and refusals
- **Found by:** an independent model-run test of [the fix of unread columns](unread-column-with-a-revoked-built-in-closes-its-view.md), which left it.
- **How it showed:** `SELECT count(*) FROM v` is `42501` if `v` selects `max(md5(body))` and `md5` is revoked. The source answers. A window function's argument
  does the same.
- **Cause:** The denial waits for a reader of the column only where the call is outside any aggregate or window function. That is inferred from the answers.
- **What a fix needs:** An aggregate that nothing reads must be dropped together with its denial. It has not been tried.
- **Test:** `a_view_that_aggregates_a_revoked_function_can_be_counted`, which is expected to fail.
- **Cost:** None, since nothing has changed.
