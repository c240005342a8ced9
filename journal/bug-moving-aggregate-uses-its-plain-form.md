# An aggregate whose moving form disagrees with its plain form gives the plain form's result

**Open.**

- **Kind:** Wrong answers
- **Found by:** [PostgreSQL's regression scripts](357-regression-scripts-with-their-tables.md).
- **How it showed:** with `initcond = 0` and `minitcond = 1`, a moving frame gives 10 and 30, and the source 11 and 31.
- **Cause:** `routine-definitions.sql` does not carry the moving form. PostgreSQL uses that where the start of the frame moves.
- **What a fix needs:** carrying it, and running or refusing it in such frames. It has not been tried.
- **Test:** `a_moving_frame_uses_an_aggregates_moving_form` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
