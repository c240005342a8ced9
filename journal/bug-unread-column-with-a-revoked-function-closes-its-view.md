# A view's unread column needs the right to its function

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run check of the promises.
- **How it showed:** `SELECT id FROM costs` is `42501` where another column calls a `STABLE` function that the reader may not run. The source answers.
- **Cause:** `check_execute` runs as the view is bound, before unread columns are dropped.
- **What a fix needs:** checking only the calls that PostgreSQL's plan keeps. It has not been tried.
- **Test:** `a_views_unread_column_needs_no_right_to_its_stable_function` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
