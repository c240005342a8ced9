# An unused window that names a whole row is refused

**Open.**

- **Kind:** False errors and refusals
- **Workaround:** Take the window out.
- **Found by:** an independent model-run test of [the fix of names that are not read](denied-name-passes-where-it-is-not-read.md), which brought it.
- **How it showed:** `SELECT id FROM t WINDOW unused AS (PARTITION BY t)` is `0A000`. The source answers.
- **Cause:** `check_unused_windows` binds each key to check its rights, and so refuses whatever a replica cannot compute.
- **What a fix needs:** The names in such a key must be checked without binding it. It has not been tried.
- **Test:** `an_unused_window_may_name_a_whole_row`, which is expected to fail.
- **Cost:** The earlier fix stays, since a needless refusal is the lesser harm.
